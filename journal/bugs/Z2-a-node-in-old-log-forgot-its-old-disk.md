# A node in `old_log` forgot its old disk once its peers were healthy

Status: fixed
Found by: a check of release 0.6's promises

**How it showed.** A node resumed on a copy beside a read-only old disk, and reported `old_log`. After its next resume it acked, and a recovery from the old disk lost that write.

**Cause.** The supervisor deleted its list when the node said that it had joined, which did not mean that the old log was gone.

**Fix.** There is no list, since [no member resumes on a copy](../one-home.md). A node with logs on two disks never parks.

**Test.** `a_copy_that_a_waiting_launch_is_given_serves_neither_that_launch_nor_the_next`, in `crates/cli/tests/cluster/parking/copies.rs`.
