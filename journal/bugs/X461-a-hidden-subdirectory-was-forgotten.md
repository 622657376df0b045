# A log in a subdirectory under a new mount was forgotten

Status: fixed
Found by: the tester of the fixes to nodes

**How it showed.** As in Y80, but the new disk had no directory of that name.

**Cause.** A missing path counted as a deleted directory, whichever disk said so.

**Fix.** It counts only if the nearest directory above it is on the listed mount, or that mount is gone.

**Test.** `a_directory_that_a_mount_hides_is_not_taken_for_that_mount`, in `crates/supervisor/src/left_dirs.rs`.

**Cost.** As for Y80.

**Since 0.7.** The lists of left directories are gone, and so are the tests named above. [A parked member resumes only in its own directory](../one-home.md), which `crates/cli/tests/cluster/parking/copies.rs` tests.
