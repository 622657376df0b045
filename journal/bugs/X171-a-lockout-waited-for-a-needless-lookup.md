# After a lost datagram, a lockout waited for a lookup that the quorum did not need

Status: fixed

Found by: the third tester of the cells' fixes. The fix of X123 caused it.

**How it showed.** A lockout of 4 s took 18 s.

**Cause.** The query counted answers, and not the servers that it could ask.

**Fix.** It waits only while fewer servers than a quorum have an address.

**Test.** `a_query_of_the_time_waits_for_no_other_lookup`, in `crates/cli/tests/cluster/relays/names.rs`.

**Cost.** None.
