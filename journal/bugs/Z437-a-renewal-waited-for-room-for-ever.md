# An owner on a tight disk hung after a recovery

Status: fixed
Found by: a tester of the core

**How it showed.** A program had 12 MB of data and 6 MB free, and one write timed out during an outage. After the recovery every read timed out and every deletion was refused, and the program never exited. A new launch served at once.

**Cause.** A renewal saves its waiting writes by writing the whole state afresh, as a healing does. A healing waits for room without end, since memory may have the only sound copy. Here the files were sound.

**Fix.** A healing now knows its cause. One that a renewal began removes what it has written when it meets a shortage, and ends the program with `Recovered`. Once damage has been found, it still waits.

**Test.** `an_owner_with_no_room_to_write_its_state_afresh_ends_and_the_next_launch_serves`

**Cost.** The writes that were in doubt are not saved, as with any program that exits after a recovery.

**What its tester tried.** Its first script passes, and a large volume served again. With three copies on stores that lack the room, the owner still hangs (Z593).
