# A standby held its owner's removed files open, which filled the disk

Status: fixed

Found by: the tester of the SDK. It is in release 0.5.

**How it showed.** The owner ended with `io` on a disk of the manual's size, of which its files took half. It needed no fault if the owner was busy.

**Cause.** A standby kept every file of the state open from one look to the next, and up to 32 more during a look.

**Fix.** Until it may take over, a standby opens a file only for one read. That alone still failed 3 of 7 runs on exactly the manual's room, since a read in progress
frees the room just after the owner's next checkpoint needs it. So a write that finds the disk full within 5 s of a removal is tried again. All 8 runs then passed.

**Tests.** `a_standby_keeps_no_file_open_whose_room_its_owner_may_need` in `crates/sdk/tests/volume/real_io.rs`, and `a_write_waits_for_the_room_of_a_removed_file_that_a_standby_is_reading` in `crates/cli/tests/cluster/disks.rs`.

**Cost.** A standby that falls a whole checkpoint behind loads the volume again. A disk that is really full may say so 5 s later.

**A standby that is paused within a read** kept that one file's room. It now posts [a notice](../notices.md) for the length of each read, and the owner empties a removed file that has one. A file with another link is left
alone. A successor's claim rests only on files that have their names, so at worst it loses a round. A backup that reads the same file in that instant gets less of a file that the volume no longer needs.
The test is `a_standby_that_is_paused_within_a_read_keeps_no_room_but_a_hard_link_keeps_its_data`, in `crates/sdk/src/os/directory.rs`. `a_write_gets_the_room_of_a_file_in_whose_read_a_standby_is_paused` shows it on a small disk.

**What its tester tried.** Its script passes in both forms, once each. Later, standbys were paused within about 135 reads, and none of 16 takeovers lost a write.
