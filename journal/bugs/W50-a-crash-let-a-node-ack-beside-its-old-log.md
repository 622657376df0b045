# A node that crashed during a change of disks resumed, and acked beside its old log

Status: fixed
Found by: the tester of the core

**How it showed.** Two voters reported `old_log`, crashed, resumed on their new disks and acked. A recovery from the old disks lost that write.

**Cause.** The logs to delete were known only to the log's thread. A launch that was given a disk between reading the parked log and getting its baton forgot the old one too.

**Fix.** From the moment that it is given a disk until the old log is void, a node does not park. After a crash it seals its log. A resumed launch starts its log in the directory that it read, and moves from there.

**Test.** `a_node_that_crashes_beside_its_old_log_ends_its_member` and `a_launch_that_gets_a_new_disk_just_before_its_baton_deletes_the_log_on_the_old_one`, in `crates/cli/tests/cluster/parking/disks.rs`.

**Cost.** A majority that crashes while changing disks needs a recovery, which loses nothing.

**Not built.** A flag in the baton. The next launch cannot reach the old directory, so its member could never ack again.

**What its tester found.** [X70](X70-a-node-resumed-on-an-empty-disk.md), a third way in.
