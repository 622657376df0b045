# The record of a node's disks trusted one that the node had never written

Status: fixed
Found by: a tester of the fixes to recovery

**How it showed.** A node's path led back to its old, read-only disk, or to a stale copy that took no write. After a power cut
`--start recover` refused the true disk and took the stale one, and a locked limiter's backup booted with three attempts.

**Cause.** The fix of A7 recorded a directory as current when it was handed over.

**Fix.** It is recorded as handed over, with the names of its segments, and becomes current once it has a new one. While that is
open, a recovery node takes the handed directory only if it has a new segment. It takes the earlier one only after it has seen
that the handed one has none, since the supervisor may not have looked before the power failed.

**Test.** `a_stale_copy_that_a_node_was_given_and_could_not_write_is_offered_to_no_recovery` in
`crates/cli/tests/cluster/recovery/disks.rs`.

**Cost.** After a change of disks that did not finish, the operator starts the recovery node on each of the two.

**Not built.** Holding the node's acks until the supervisor has recorded the move. It needs two more messages, and a node of 0.3
would not wait.
