# A waiting node resumed on a copy of its log, and acked beside the old one

Status: fixed
Found by: the tester of the fix of X70

**How it showed.** A parked member's files were copied to a new disk, which its waiting node was then given. It resumed there. A recovery from the old disk lost an acked write.

**Cause.** A launch with no log yet remembered only the directory in which it had read the parked log.

**Fix.** It remembers each directory that it leaves, unless that holds no checkpoint. If it resumes, it deletes its member's checkpoints from them all before it acks.

**Test.** `a_waiting_launch_that_resumes_on_a_copy_deletes_the_log_on_the_disk_that_it_left`, in `crates/cli/tests/cluster/parking/disks.rs`.

**Cost.** Such a disk stays open until the launch has joined or resumed, and causes `old_log` if it is dead.

**Still so.** No node can know of a copy that was made while none ran. The old disk is then a clone, which only [marks](../marks.md) expose.

**What its tester tried.** Its script, a move to a copy and back, and a read-only old disk, which found X220.

**Since 0.7.** The lists of left directories are gone, and so are the tests named above. [A parked member resumes only in its own directory](../one-home.md), which `crates/cli/tests/cluster/parking/copies.rs` tests.
