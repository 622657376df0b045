# Renaming a folder above a mount point goes unseen

Status: open
Found by: a tester of the fixes of Z885 to Z887. Release 0.7 has it too.

**How it showed.** A container had bound a disk at `/srv/app/data`. The machine renamed `/srv/app`, and copied the volume to the old path. Writes were still acked, and the next container was `stale`.

**Cause.** The machine's table is read only after an event, and a rename raises none.

**No fix has been tried.** Reading that table at every check would close it, at a cost to each write that grows with the machine's mounts. It needs timing first.

**Test.** `known_issue_renaming_a_folder_above_a_mount_point_moves_the_directory`, on made-up tables of mounts.
