# `status` said "is resuming" while the second launch lacked its log

Status: fixed
Found by: the tester of the fix of K113

**How it showed.** A node was restarted on an empty disk, and another voter was killed during the change. The cell needed the old files, and `status` did not say so.

**Cause.** Only the second launch reads that log, and no tool knows its port.

**Fix.** Of a parked seat that already runs a member, `status` says that it needs a second launch, and names what can hold that up.

**Test.** `status_says_what_a_seat_lacks_that_was_restarted_on_an_empty_disk`, in `crates/cli/tests/cluster/parking/second_launches.rs`.

**Cost.** The operator reads the node's log to tell the causes apart.
