# An owner on a full disk left a checkpoint that had taken all the room

Status: fixed

Found by: the fixer of boots, in 1 of 12 repeats of `launches_on_a_full_disk_boot_leave_nothing_behind_and_go_on_once_there_is_room`.

**How it showed.** The owner exited with `io`, and the disk stayed wholly full until the next launch wrote.

**Cause.** A write met the room for deletions while the checkpoint was waiting its 5 s for room. A failed owner waited only 2 s to tidy up.

**Fix.** After a failure for lack of room, it waits for up to those 5 s more.

**Rejected.** Ending the checkpoint's wait when a log nears the disk's end. A deletion does that too, and its owner goes on.

**Test.** `so_is_one_that_still_waits_for_room_when_a_write_is_refused`, in `crates/sdk/tests/volume/space.rs`.

**Cost.** In that case the write's error comes up to 3 s later.
