# A node that waited to delete its old log never confirmed a halt, and blamed a sound disk

Status: partly fixed (a majority whose old disks stay read-only still needs a recovery)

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

**What is left.** If a majority is in `old_log` and its old disks stay read-only, sound new disks do not open the cell, against P24. It takes a halt
and a recovery, which lose nothing. Acking beside the old log is what lost writes in J60 and J63.

**Expected to fail.** `known_issue_a_majority_goes_on_with_new_disks_though_the_old_ones_stay_read_only`, in the same file.
It asks the cell to carry out an order, and passes if the nodes do not wait for their old logs.

**Later.** [The record of disks is deleted](../marks.md), so this now holds wherever the data directory's parent is.

**Why the stop stays.** Take voters A, B and C, where A's and B's old disks take no write. If the two ack on new disks, the power fails, the paths lead back and C's disk is lost, a recovery reads exactly
the files of a power cut before the change. It must accept those, and so loses acked writes. Each way round that was tried on paper:

| Way | Why not |
|---|---|
| Ack once the peers' logs have a later [mark](../marks.md) | The old logs are a majority by themselves, so no witness need be read. |
| Have the supervisor keep that mark on another disk | It is 0.4's record again, which a recovery on another machine does not see. P106 also promises the deletion. |
| Let such a node park, and resume on the new disk | The next launch forgets the old one. That was W50. |
| The same, with the [list of left directories](../left-directories.md) to remember it | A dead disk is usually unmounted lazily, which takes it off that list. A mere crash would then let a majority ack beside logs that a reboot mounts again. |
| A flag by which the operator vouches that the old disk is gone | It adds an exception to P106. |

An operator who stops the nodes first, and copies their files, needs no key: a node parks on a disk that is read-only.
