# A node that waited to delete its old log never confirmed a halt, and blamed a sound disk

Status: fixed

Found by: a tester of the fix of J60. It is in no release.

**How it showed.** Two of three nodes could neither delete their old logs nor have them recorded, so the cell closed. `recover halt` exited
3 each time, and said that their memory was not on their disks, which refused writes. `status` said so too. The new disks were sound.

**Cause.** No sync counted until the old log was gone, not even that of a halt's checkpoint. The wait was reported as `failing`.

**Fix.** A halt's checkpoint counts at once. A halted member acks nothing more, so the old log lacks none of its acks. The wait has a fault
of its own, `old_log`, whose words name the old directory and the ways out. The manual has the steps for a majority.

**Test.** `nodes_that_wait_for_their_old_logs_to_go_halt_and_are_recovered`, in `crates/cli/tests/cluster/recovery/disks.rs`. It fails if
a halt's checkpoint waits for the old log.

**Cost.** One more value of `fault`, in a node's status and metrics. Tools of 0.3 cannot read the status of a node while it has that fault.
If such a node's new disk hangs during a halt, `recover halt` reports no answer, and not the disk.
