# On some file systems a member's own directory must be adopted

Status: open
Found by: a second reader of [one home for each member](../one-home.md)

**How it showed.** A parked member refused its own directory after Btrfs or overlayfs had been mounted again. So it did on an overlayfs with `xino=off` over two file systems, once the kernel had dropped the directory's inode. `node --adopt-copy` opened the cell each time, and nothing was lost.

**Cause.** Those file systems take a device number afresh at each mount, and such an overlayfs makes up its directories' inode numbers.

**Why it is not fixed.** Without the device number, a clone of a block device would pass. Without the inode number, so would a directory that was made in the same tick of the clock.

**No rule that reads only the directory can fix it.** We mounted a Btrfs twice from one loop device, and then its clone from another. The device numbers were 152, 140 and 140, and the file system's id, the inode and the time of birth
were the same each time. So the original's second mount and the clone look alike, and a rule that passes one passes the other. It also shows that on Btrfs today's rule stops a clone only by luck, which the manual now says.

**What a fix needs.** Only the device under the mount tells them apart. The node's table of mounts lacks that mount whenever the supervisor has a namespace of its own, as under the shipped unit, which also hides `/dev`.
Btrfs names the device through an `ioctl`, which the node's crates could call only with unsafe code, and overlayfs has no such call. Neither was built.

**Expected to fail.** `known_issue_a_home_on_btrfs_outlasts_a_new_mount_of_the_same_device`, in `crates/cli/tests/cluster/parking/unfinished_changes.rs`.
