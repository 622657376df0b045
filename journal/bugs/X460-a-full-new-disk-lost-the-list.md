# A full new disk and a restart forgot the disk that was left

Status: fixed
Found by: the tester of the fixes to nodes

**How it showed.** A waiting node got a copy on a disk with no free block. After a restart it acked beside its old log.

**Cause.** The list could not be written, and its empty file hid the attribute.

**Fix.** The attribute has the list until the file does, and the longer one counts. A node is given no directory that takes neither.

**Test.** `the_list_outlasts_a_failure_to_write_its_file`, in `crates/supervisor/src/left_dirs.rs`.

**Cost.** A full ext4 may lack room for the attribute too. The node then stays on its old disk, and a restart is a change of disks while no node runs, after which the operator must empty the old one. No test covers that.

**Since 0.7.** The lists of left directories are gone, and so are the tests named above. [A parked member resumes only in its own directory](../one-home.md), which `crates/cli/tests/cluster/parking/copies.rs` tests.
