# While two names failed to resolve, queries of the time kept each other open

Status: fixed

Found by: the third tester of the cells' fixes. The fix of X123 caused it.

**How it showed.** None of 300 calls had returned after 60 s.

**Cause.** A query waited during any lookup of a name with no address, and each new query began one.

**Fix.** It waits only for a name's first lookup.

**Test.** `a_query_of_the_time_waits_for_no_other_lookup`, in `crates/cli/tests/cluster/relays/names.rs`.

**Cost.** None.

**What its tester tried.** Its script, which passes.
