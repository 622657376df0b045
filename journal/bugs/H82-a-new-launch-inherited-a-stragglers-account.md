# A new launch was taken for the straggler that had its slot

Status: fixed

Found by: reading the fix of D5

**How it showed.** In a test of a node's quotas. Beside a stuck move on its machine, a new launch was told "busy" if
its slot had last held a launch whose volume had moved. Such a slot stays so for good, so after a move of 40,000 volumes about
a quarter of the old cell's slots would. It is in no release.

**Cause.** A launch inherited the count of tries of the one that it evicted, so that two replayed launches in one slot
would not each be new for ever.

**Fix.** Each launch is spared that once. An I/O thread remembers the last 100,000 that were.

**Test.** `a_new_launch_is_not_taken_for_the_straggler_that_had_its_slot`, in `crates/node/src/client_io/tests.rs`.

**Cost.** A recorded launch can spend 16 more requests of its machine's boots, once. Up to about 5 MB for each I/O thread.
A boot whose slot a straggler is using at that very time can still inherit its count.
