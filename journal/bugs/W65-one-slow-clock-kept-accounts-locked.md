# One slow clock among three time servers kept accounts locked

Status: fixed

Found by: the tester of the clients, on release 0.5

**How it showed.** A lockout of 3 s had not ended after 30 s.

**Cause.** Any two answers cut the query short, so the far, right server was not heard.

**Fix.** Only a quorum whose answers overlap does.

**Test.** `a_slow_clock_is_outvoted_by_a_far_server`, in `crates/time/tests/rules.rs`.

**Cost.** While servers disagree, a query can take its whole second.

**What its tester tried.** The first script, and the runs for W30.
