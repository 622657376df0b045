# The mark of a stop vouched for a restored backup

Status: fixed
Found by: a tester of the stores and their tools, on real processes

**How it showed.** A running store's backup was copied into a directory where a store had stopped. The count passed, and a held-back advance then lost the volume.

**Cause.** The empty mark, or an unchanged inode, was taken as proof, and a copy in place keeps both.

**Fix.** A stop renames the history, so the mark is the history itself, and a directory with both names is new. So is one whose history has had its time of writing put back. [The rule](../when-a-volume-has-healed.md) has the options.

That left a killed store whose files were overwritten by a copy that does not keep their times. The history then has the inode, bytes and times that the store's own write would leave.
So the directory now has a `seal`, which the store writes once, and the history records its time of change. No copy can set that time, and every copy over the file moves it.
The name is not hidden, since `cp backup/* store` skips the history and still puts old logs back. That restore passed too, even over a stopped store.

| Weighed and not built | Why not |
|---|---|
| Write the history afresh each minute | A backup of the last minute still passes. |
| Compare each log's time of change with a heartbeat | An idle store would write for ever, and a restore within the heartbeat's slack passes. |

**What no file can show.** A snapshot puts the times back too, and a tool that skips unchanged files, such as `rsync -a`, leaves the seal alone. It is noticed if the history has changed since the backup, as it does with each new write that the store reads from the mesh.

**Test.** `a_running_stores_backup_is_a_new_disk_even_if_it_is_restored_in_place` and `a_backup_is_a_new_disk_however_cp_restores_it_over_a_killed_or_a_stopped_store`.

**Cost.** One more file, and one `fstat` of it each second. A store's directory counts as new if the owner, mode or links of those files change, so each volume must then be launched once before the count passes.

**What its tester tried,** before the seal. Its script passes. The count stayed clean after each of six stores was killed, and after each was stopped and copied to a new directory.

**What its tester tried.** Its script passes. But a store that counts as a new disk, as after `chmod -R`, also forgets the acks that it has noted (Z805).
