# A mount id that was used again hid a new disk

Status: fixed
Found by: a tester of the fixes of Z885 to Z887. Release 0.7 has it too.

**How it showed.** A disk inside a bound folder was unmounted, and a new one over another volume got its id. The container's first launch of that volume got acks in the hidden directory.

**Cause.** The notes excused mounts by their ids.

**Fix.** A mount is noted by its device, root and point.

**Test.** `a_folder_is_replaced_by_a_disk_that_has_come_since_its_mount_was_first_seen`, on made-up tables of mounts.

**What its tester tried.** Its script passes, with the id used again and with the disk moved, and so do those of Z885 to Z887. The fix brought Z900: renaming the source of a mount above the volumes' disk ends an honest program.

**What its tester tried.** Its script passes both ways, and so does a new disk above the path that takes the old mount's id. The 21 honest layouts still pass. The fix ends a program if the source of a bind above its directory is renamed (Z895).
