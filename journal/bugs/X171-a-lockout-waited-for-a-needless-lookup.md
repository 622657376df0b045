# After a lost datagram, a lockout waited for a lookup that the quorum did not need

Status: fixed

Found by: the third tester of the cells' fixes. The fix of X123 caused it.

**How it showed.** A lockout of 4 s took 18 s.

**Cause.** The query asked each server once, however long it stayed open.

**Fix.** An open query asks again each second. Waiting only while too few servers had an address caused X194.

**Test.** `a_query_of_the_time_waits_for_no_other_lookup`, in `crates/cli/tests/cluster/relays/names.rs`.

**Cost.** None.

**What its tester tried.** Its script, and a dead server, which found X194.
