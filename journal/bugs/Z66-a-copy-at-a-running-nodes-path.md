# A copy at a running node's data path is an old disk

Status: [a documented limit](../../docs/understand/limits.md#a-running-node-is-given-a-copy-of-its-disk)

Found by: a second reader of [one home for each member](../one-home.md)

**How it showed.** With one voter of three lost, another's files were copied to a new disk. A key was deleted, and the link was then pointed at that disk, which was full. The power failed. A plain recovery from that disk and the lost voter's lost the deletion. A paused supervisor gave the same, with the deletion acked after the link had changed.

**Cause.** The copy is a whole log that looks sound, and it stays until the node has written its own checkpoint there.

**Why it is not fixed.** A node that deleted the copy first could not do so on a disk that takes no writes, and would destroy the best log that is left if the old disk were dead. A recovery that doubted each log with a foreign `.home` file would doubt every log that was copied from a dead machine. A lease from the supervisor would close only the second way, and would let a paused supervisor stop its node. The manual now asks for an empty directory, which is safe in both ways.

**Tests.** `limit_a_recovery_takes_the_copy_that_a_running_node_was_given_for_its_log` and `an_empty_directory_makes_no_plan_and_the_disk_before_it_loses_nothing`, in `crates/cli/tests/cluster/parking/unfinished_changes.rs`. Neither pauses a supervisor.
