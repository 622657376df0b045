# The proof of an ack passed for room that was being made

Status: fixed
Found by: the fixer of the rule for room, when `launches_on_a_full_disk_boot_leave_nothing_behind_and_go_on_once_there_is_room` failed in two runs of thirteen

**How it showed.** An owner on a full disk was killed, and the next launch closed without a write. The launch after that answered a write with `unavailable`, "try again", where `too_large` was the truth.

**Cause.** The second launch leaves a log with only a header, to prove the killed owner's last ack. The third took that log for an unfinished file, whose removal would make room.

**Fix.** A boot notes which logs have only a header, and those promise no room.

**Test.** `the_proof_of_an_ack_does_not_pass_for_room_that_is_being_made`, in `crates/program/sdk/tests/volume/room.rs`.

**What its tester tried.** Only read. Six full volumes that were killed and launched again took every deletion, but its own sequence of three launches was not run.
