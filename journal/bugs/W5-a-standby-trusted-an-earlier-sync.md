# A standby acked on top of files that had been copied again, and a power cut lost the volume

Status: fixed

Found by: the tester of the SDK. It is in release 0.5.

**How it showed.** A standby followed a replica. `cp` refreshed the files in place with the same bytes, and the standby took over and acked a write. After a power cut no disk booted.

**Cause.** A boot remembered which part of each inode it had synced, and never synced a file that it had once seen locked. Others can write to both kinds.

**Fix.** That memory is deleted, and so is the owner's lock on its files. Only the round that claims syncs, and it opens, syncs and rereads every file, as a cold boot does.
That covers a plain boot that goes round twice, and a second copy whose writeback fails. Markers and copies are now listed before the files are opened, so a
predecessor's repair that ends meanwhile no longer ends the successor with `io`.

**Tests.** `a_standbys_write_outlasts_a_power_cut_though_its_files_were_copied_again` in `crates/cli/tests/cluster/standbys.rs`, `each_sync_of_a_boot_rereads_all_of_a_file_whoever_has_it_locked` in `crates/sdk/tests/volume/real_io.rs`, and `a_predecessors_repair_that_ends_during_the_boots_sync_stops_no_append` in `crates/sdk/src/os/directory.rs`.

**Cost.** A takeover reads all the files once. [The journal of standbys](../standbys.md#a-standby-keeps-only-its-state) has the figures.

**What failed.** Rounds with no sync are shorter, and a mirror in `a_copy_that_takes_each_file_once_and_deletes_the_old_boots_or_fences_nobody` then had two heads in a row by luck,
after lacking ten, and fenced its owner. A disk must now hold as many heads in a row as it has lacked. The expected failure on quick passes then passed, so a new one tries every pace.

**Rejected.** Forgetting a sync when the change time moves. Times are coarse, so that can still skip one.

**What its tester tried.** Its script passes with default ext4 and XFS. So did 18 takeovers of a busy owner, cold and by standbys, among 0.4, 0.5 and this release, with every key checked after each. The bare API has a sibling: its owner acks on files that `cp -a` has written again (X101).
