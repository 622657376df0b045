# With one time server down, a slow lookup of another failed each launch's first query

Status: fixed

Found by: the third tester of SQL's fixes. The first fix of X171 caused it.

**How it showed.** The lookup took 2 s.

**Cause.** A server with an address was taken for one that would answer.

**Fix.** The query stays open while it lacks a quorum and any first lookup runs.

**Test.** `a_query_of_the_time_waits_for_a_first_lookup_that_it_needs`, in `crates/cli/tests/cluster/relays/names.rs`.

**Cost.** None.

**What its tester tried.** Its script, and those of X170 and X171, which pass.
