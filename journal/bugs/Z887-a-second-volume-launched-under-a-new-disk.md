# A container's first launch of a second volume passed under a new disk

Status: fixed
Found by: a tester of the fixes of Z800 and Z802. Release 0.7 has it too.

**How it showed.** A container had bound a folder of volumes, and launched one. The machine mounted a new disk over another. The container's first launch of that one got acks in the hidden directory.

**Cause.** A directory's first note took every mount along its path to have been there from the start.

**Fix.** The note of a mount's top lists the mounts inside it. A directory that has no note yet is judged by that one. It costs such a launch one more reading of the tables.

**Test.** `a_folder_is_replaced_by_a_disk_that_has_come_since_its_mount_was_first_seen`, on made-up tables of mounts. Only the tester's script covers the platform's use of it.

**What its tester tried.** Its script passes, and no honest first launch of a second volume was refused in those layouts. The launch still passes if the new disk has the id of a mount that was elsewhere in the folder (Z890).
