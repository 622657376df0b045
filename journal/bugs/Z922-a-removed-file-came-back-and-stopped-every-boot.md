# A removed file came back after a power cut, and stopped every boot

Status: fixed
Found by: a tester of the clients. Release 0.7 has it too.

**How it showed.** On ext4 with no journal, a checkpoint removed the old files, another volume took their blocks, and the power failed. The old name was back with the other file's header, and every boot ended `corrupt`. Nothing was lost.

**Cause.** Removals were not synced, and a boot refused any file whose header did not open.

**Fix.** The directory is synced after a checkpoint's removals. A cut can still come before that sync, so a boot also passes over such a file if a checkpoint has passed its name. It never removes it, since it may be another volume's.
The bare API and the stores never refused a file that their state does not need.

**Test.** `a_removed_file_that_returns_with_anothers_bytes_stops_no_boot_and_is_left_alone`. Only the tester's script covers the sync.

**Cost.** One more sync for each checkpoint, which no write waits for unless the disk is tight. Of two volumes in one directory, the one whose checkpoint is past all the other's files now boots.

**What its tester tried.** The script passes, and no boot in the SQL fuzzer's 194 power cuts with no journal was refused for a file that came back.
