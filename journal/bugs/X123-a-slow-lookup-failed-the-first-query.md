# With a slow name server, each launch's first query of the time failed

Status: fixed

Found by: the second tester of the cells' fixes. The fix of W66 caused it.

**How it showed.** A lookup took 1.3 s, and an ended lockout refused the right PIN at each launch.

**Cause.** The query's second ran during the lookup.

**Fix.** While too few servers have answered and a name has no address yet, the second does not start.

**Test.** `a_query_of_the_time_waits_for_a_first_lookup_that_it_needs`, in `crates/cli/tests/cluster/relays/names.rs`.

**Cost.** Such a query takes as long as the lookup. A new rule still waits only 2 s for it.

**What its tester tried.** Its script, failing names and a lost datagram, which found X170 and X171.
