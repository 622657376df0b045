# A restart forgot a log that the new disk was mounted over

Status: fixed
Found by: the fixer of parking, by reading

**How it showed.** A waiting node is given a copy of its disk, mounted over its data directory, and is restarted. It acks, and the old log stays under the mount. If the mount
does not outlast a reboot, a recovery takes that log, as in X233.

**Cause.** The list of left directories had only the path, which now led to the new disk.

**Fix.** [The list](../left-directories.md) names the mount too. While another hides it, the node reports `old_log`, and its log has the steps.

**Test.** `a_directory_that_a_mount_hides_is_not_taken_for_that_mount`, in `crates/supervisor/src/left_dirs.rs`.

**Cost.** After such a restart, the operator must empty the hidden directory. With no restart, the node does that.

**What its tester tried.** A mount over the data directory and a restart give `old_log`, though the advice of `status` does not fit. A log in a subdirectory of the mount point is still forgotten (X461).

**Since 0.7.** The lists of left directories are gone, and so are the tests named above. [A parked member resumes only in its own directory](../one-home.md), which `crates/cli/tests/cluster/parking/copies.rs` tests.
