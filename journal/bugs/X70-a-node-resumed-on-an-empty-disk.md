# A waiting node resumed on a new, empty disk, and acked beside its old log

Status: fixed
Found by: the tester of the fix of W50

**How it showed.** A parked log was one checkpoint. The waiting node was given an empty disk, resumed there, and never deleted the old log. A recovery from the old disk lost an acked write.

**Cause.** The launch used the checkpoint that it had read at its start, so it needed nothing of the directory that it then took for the log's.

**Fix.** A change of disks drops that checkpoint. The member resumes once its disk is back.

**Test.** `a_waiting_launch_does_not_take_a_new_and_empty_disk_for_the_parked_members`, in `crates/cli/tests/cluster/parking/disks.rs`.

**Cost.** None.

**What its tester tried.** It found X152.
