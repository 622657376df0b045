# One kill during a boot stopped every later write, on a disk with no room for a second copy of the largest file

Status: fixed

Found by: the tester of the clients. It is in release 0.5.

**How it showed.** A bare state had a file of 36 MiB on a disk of 64 MiB. Every later launch failed its first write.

**Cause.** The killed boot left its marker, and the files in doubt could be written afresh only by copying them.

**Fix.** With no room for the copy, the file is written over itself, synced, and compared with what the boot read.

**Tests.** `files_that_a_killed_boot_left_in_doubt_need_no_room_for_a_copy` in `crates/cli/tests/cluster/disks.rs`.

**Cost.** None. A file that the enclave may not write still needs the room.

**What its tester tried.** It passes on tmpfs, ext4 and XFS. On all three, a file with a hole of 4 MiB still stops every write (X134).
