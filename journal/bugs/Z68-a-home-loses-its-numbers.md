# On some file systems a member's own directory must be adopted

Status: open
Found by: a second reader of [one home for each member](../one-home.md)

**How it showed.** A parked member refused its own directory after Btrfs or overlayfs had been mounted again. So it did on an overlayfs with `xino=off` over two file systems, once the kernel had dropped the directory's inode. `node --adopt-copy` opened the cell each time, and nothing was lost.

**Cause.** Those file systems take a device number afresh at each mount, and such an overlayfs makes up its directories' inode numbers.

**Why it is not fixed.** Without the device number, a clone of a block device would pass. Without the inode number, so would a directory that was made in the same tick of the clock.
