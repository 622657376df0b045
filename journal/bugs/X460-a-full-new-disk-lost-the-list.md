# A full new disk and a restart forgot the disk that was left

Status: partly fixed
Found by: the tester of the fixes to nodes

**How it showed.** A waiting node got a copy on a disk with no free block. After a restart it acked beside its old log.

**Cause.** The list could not be written, and its empty file hid the attribute.

**Fix.** The attribute has the list until the file does. While the disk takes neither, the list is in the cache directory, or else in the mesh directory. A launch goes by all three.

**Tests.** `the_list_outlasts_a_failure_to_write_its_file`, in `crates/supervisor/src/left_dirs.rs`, and `so_does_one_that_starts_while_the_new_disk_has_no_room_for_the_list`, in `crates/cli/tests/cluster/parking/disks.rs`.

**Cost.** None.

**What failed.** The first fix had only the attribute, for which a full disk may lack room too.

**What is left.** If that other directory cannot be written either, the node stays on its old disk. A restart is then a change of disks while no node runs, after which the operator must empty the old one.
`known_issue_the_list_outlasts_a_restart_though_no_disk_takes_it` is expected to fail. The keeper's supervisor could hold the list in memory, which was not tried.
