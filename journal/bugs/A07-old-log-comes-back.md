# After a change of disks, a power cut brought back a node's old log

Status: fixed. [The record of disks has since been deleted](../marks.md), so a node that moves always deletes its old log first
Found by: the review of release 0.3, by reading

**How it showed.** The operator pointed each `--data-dir` link at a new disk, and the power failed before the links were
on disk. Or a disk was mounted over the directory, and the mount was missing after the reboot. A recovery believed the
old logs, and the volume's true disk was then refused with `mesh_behind` (write 16,405 acked, 16,386 recovered).

**Cause.** The supervisor synced only the parent of the resolved directory, and the node left its old log whole.

**Fix.** Three guards, since each alone has a gap.

- The supervisor syncs the directory of every link on the path, at a launch and before a hand-over.
- Once its checkpoint on the new disk is durable, the node deletes its older checkpoints from the old directory, on a
  thread of its own, since that disk may hang.
- The old disk may be read-only, or the node may have been restarted on the new one. So the supervisor records the
  directories that the seat has left, by inode and birth time, and `--start recover` refuses them.

If the change was a mount and neither the record nor the deletion works, the node acks nothing until one does. J60 extends that to links.

**Tests.** In `crates/cli/tests/cluster`: `a_log_that_a_node_has_moved_from_is_void_when_its_directory_comes_back`,
`a_directory_that_a_node_has_left_is_offered_to_no_recovery_though_its_log_is_whole` and
`a_disk_mounted_over_a_log_that_can_be_neither_deleted_nor_recorded_as_old_takes_no_write`. The first case now recovers
every write with links. With a missing mount there is no plan until the disk is mounted.

**Cost.** One new file beside the data directory, and one new instruction from supervisor to node, which is not sent to
a node of 0.3. Whoever copies a log back into a directory that the node once left must delete that file.
