# A mount id that was used again hid a new disk

Status: fixed
Found by: a tester of the fixes of Z885 to Z887. Release 0.7 has it too.

**How it showed.** A disk inside a bound folder was unmounted, and a new one over another volume got its id. The container's first launch of that volume got acks in the hidden directory.

**Cause.** The notes excused mounts by their ids.

**Fix.** A mount is noted by its device, root and point.

**Test.** `a_folder_is_replaced_by_a_disk_that_has_come_since_its_mount_was_first_seen`, on made-up tables of mounts.
