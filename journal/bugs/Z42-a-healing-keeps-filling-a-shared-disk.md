# A healing with too little room keeps filling a shared disk

Status: open
Found by: a volume of 20 MB that healed beside another on XFS, with 8 MiB free

**How it shows.** The other program's write failed with `io` for lack of room, and it ended. Nothing acked was lost. It did not show in one run each on ext4 and Btrfs.

**Cause.** Each attempt writes until the disk is full, and then removes what it wrote. An ordinary checkpoint that does not fit does that once, and a healing every two seconds.

**Why it stays.** The healing could wait until the disk reports enough room. But that figure leaves out root's blocks, what XFS has set aside, and compression, so the healing might never start.

**To avoid it,** make room when the program asks for it, or give each volume a quota.
