# A copy of a log of 0.6 resumes

Status: fixed in 0.8, at a cost

Found by: a second reader of [one home for each member](../one-home.md)

**How it showed.** Two nodes of 0.6 parked, one's directory was copied, and the new release was started on the copy. It acked a deletion, which a plain recovery from the old directory lost, as in [Z1](Z1-parked-nodes-resumed-on-copies.md).

**Cause.** Release 0.6 stored nothing that tells its directory from a copy.

**Why no rule can end it for free.** The new release acts at two moments, the resume and the recovery. At each, a case that it must serve looks just like the one that loses a write.
Take a cell of three that release 0.6 has parked, and let the operator copy all three disks.

1. *The resume.* In one story the new nodes start on the originals, and in the other on the copies. The files have the same names and bytes. The batons are the same too, since 0.6 put in them only the member, its hop and the hashes of its log.
   Nothing leads from a copy to its original, which may be unplugged. The first story is an ordinary upgrade, in which a parked majority must resume with no command. So the nodes resume in the second too, and ack a write that only the copies have.
2. *The recovery.* The power fails, and the originals are read. No process of the new release has ever seen them. They are byte for byte the disks of a third story, in which the power failed while the cell was parked and nobody copied anything.
   What 0.6 stored must open whole, so that story must be recovered, and then the second loses its write.

The second step is exactly the limit [that every disk is equally old](../../docs/understand/limits.md#every-disk-is-equally-old). One log that the new release has written, with a later mark, already exposes the others.
The same steps lose the write under 0.6 alone, so the upgrade takes nothing away. It only cannot protect a member before it has written that member's `.home` file.

| Way out | Why 0.7 did not take it |
|---|---|
| Refuse each log of 0.6 until it is adopted | A majority that is parked for its upgrade stays closed until someone runs a command on each machine. That word would be needed where nothing was copied, so every upgrade script would give it. |
| Count each log of 0.6 as damaged in a recovery | Every recovery from 0.6's disks would need `--accept-damage`, which then warns of nothing. |
| Ack only once every other voter has a later mark of the resumed member | The marks go to the other copies, and not to the originals. It would also stop an upgrade beside one lost voter. |
| Compare the files' times of birth with their times of change | It is a guess. A plain `cp` makes them look new, and a restore in place makes true files look copied. |
| Ask the keeper, which still runs | It is a process of 0.6, and has no message that names a directory. |

**Fix.** Release 0.8 takes the first way out: a member resumes only where its `.home` file names the directory. The exception is deleted, with the two clues that narrowed it
(0.6's list of left directories, and a launch's memory of one). Every node of 0.7 writes that file, at any level, so an upgrade from 0.7 never needs the command, and no script learns to give it.

**Cost.** If a majority is parked by 0.6 and started on 0.8, the cell waits until `--adopt-copy` has been run on enough machines. An upgrade of one node at a time needs nothing, since each joins as a new member.
A recovery from old copies of every log stays [a limit](../../docs/understand/limits.md#every-disk-is-equally-old), but no node now acks on a copy unasked.

**Tests.** `a_copy_of_a_log_of_0_6_acks_nothing_so_a_recovery_from_the_original_loses_nothing` and `members_that_0_6_parked_resume_once_their_logs_are_adopted`, in `crates/cli/tests/cluster/upgrade/homes.rs`.

**What the tester of its fix in 0.8 tried.** Members that 0.6 parked waited for `--adopt-copy`, resumed after it, and parked and recovered again; upgrades one node at a time from 0.6 and 0.7, a whole cell parked by 0.7, one that went from 0.6 through 0.7, and recoveries from both releases' logs needed no command. With one seat of three dead, restarting a single node of 0.6 already needs the adoption.
