# A healing with too little room keeps filling a shared disk

Status: fixed
Found by: a volume of 20 MB that healed beside another on XFS, with 8 MiB free

**How it shows.** The other program's write failed with `io` for lack of room, and it ended. Nothing acked was lost. It did not show in one run each on ext4 and Btrfs.

**Cause.** Each attempt writes until the disk is full, and then removes what it wrote. An ordinary checkpoint that does not fit does that once, and a healing every two seconds.

**Fix.** Once an attempt has filled the disk, the next writes nothing until the disk reports room for as much as that one tried to write. So a healing fills its disk once, as a checkpoint does, and again only if
it has been given some room but too little. The first attempt does not ask, since the figure leaves out root's blocks, what XFS has set aside, and compression. Under a quota that the figure does not show, attempts go on as before.

**Test.** `a_healing_that_has_filled_its_disk_writes_nothing_more_until_that_has_more_room`
