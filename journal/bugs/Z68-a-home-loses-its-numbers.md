# On some file systems a member's own directory must be adopted

Status: open on overlayfs, and fixed on Btrfs
Found by: a second reader of [one home for each member](../one-home.md)

**How it showed.** A parked member refused its own directory after Btrfs or overlayfs had been mounted again. So it did on an overlayfs with `xino=off` over two file systems, once the kernel had dropped the directory's inode. `node --adopt-copy` opened the cell each time, and nothing was lost.

**Cause.** Those file systems take a device number afresh at each mount, and such an overlayfs makes up its directories' inode numbers.

**Why the numbers stay.** Without the device number, a clone of a block device would pass. Without the inode number, so would a directory that was made in the same tick of the clock.

**No rule that reads only the directory can fix it.** We mounted a Btrfs twice from one loop device, and then its clone from another. The device numbers were 152, 140 and 140, and the file system's id, the inode and the time of birth
were the same each time. So the original's second mount and the clone look alike, and a rule that passes one passes the other. It also shows that such a number stops a clone only by luck.

**What a fix needs.** Only the device under the mount tells them apart. The node's table of mounts lacks that mount whenever the supervisor has a namespace of its own, as under the shipped unit, which also hides `/dev`.
Btrfs names its devices through an `ioctl` and `/sys`, which [the fix of Z1042](Z1042-a-btrfs-clone-passed-for-the-home.md) uses. Overlayfs has no such call.

**What is left.** On overlayfs a new mount is refused, and by the same cause a clone can pass, with the loss of Z1042. ZFS also makes up its numbers. Neither clone was tried.
To refuse every made-up number would close that, but then no restart on overlayfs, tmpfs or ZFS would resume without an operator, which breaks P107 in plain use.
The unique id of a mount is no way out, since each start of the unit has a namespace of its own, and so another id.

**Tests.** `a_home_on_btrfs_outlasts_a_new_mount_of_the_same_device` was the expected failure. `known_issue_a_home_on_overlayfs_outlasts_a_new_mount` is now. Both are in `crates/cli/tests/cluster/parking/new_mounts.rs`.

**What the tester of its fix in 0.8 tried.** Clones of three parked nodes' Btrfs disks resumed with no adoption, and a later recovery from the originals lost an acked write, on release 0.7 too (Z1042). A recovery from the clones lost nothing, stale clones did not resume even under the same device numbers, and clones of ext4 did not resume.

**What the tester of its fix in 0.8 tried.** A new mount of the same Btrfs resumed with no adoption, after an upgrade from 0.7. Overlayfs was not tried.
