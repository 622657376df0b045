# Renaming a folder above a mount point goes unseen

Status: fixed
Found by: a tester of the fixes of Z885 to Z887. Release 0.7 has it too.

**How it showed.** A container had bound a disk at `/srv/app/data`. The machine renamed `/srv/app`, and copied the volume to the old path. Writes were still acked, and the next container was `stale`.

**Cause.** The machine's table is read only after an event, and a rename raises none.

**Fix.** The machine's table is read before each ack, by [one rule](../directories-in-containers.md). Until the next event, that reading stops at the last line that decides.

**Cost.** One more reading of a table for each sync, only in such a container. That is about 15 µs of CPU for the first 20 mounts, and more if the volume's disk was mounted after many others.

**Test.** `renaming_a_folder_above_a_mount_point_moves_the_directory`, on made-up tables of mounts. It was an expected failure.

**What its tester tried.** Renaming the folder above the mount point and putting a copy there ended the program with `io`, whether or not it could read the path, and the copy booted.
