# A log that a node left before it held its seat came back, and a recovery lost acked writes

Status: fixed

Found by: a tester of the fix of J60. Release 0.3 has it too.

**How it showed.** Between the two runs of `recover apply`, a successor's disk turned read-only and a link above its directory was
pointed at another. It was activated, and acked writes. After a power cut the link led back, and a recovery took the old log with no
warning. The true volume was `mesh_behind`, and a backup of a locked `limiter` account booted with three attempts.

**Cause.** Until a node said that it held its seat, the supervisor took a synced link for enough. But a successor, a founder or a joining
node has a whole log by then, as the same member that acks later.

**Fix.** The shortcut is deleted. A move that is not on record always has the node delete its old log before it acks, at any stage. A node
of 0.3 cannot delete one, so its move is recorded at any stage.

Reading showed one more log that was neither deleted nor refused: that of a directory which the node was given and left again, and whose
use was never recorded. It may hold a checkpoint and no segment, or have been given before the seat. A move now records the old directory
too, and a recovery refuses one with a new checkpoint until it has seen the later ones.

**Tests.** `a_successor_that_moves_before_its_activation_takes_no_write_beside_its_old_log`, in
`crates/cli/tests/cluster/recovery/disks.rs`, and `a_directory_that_was_left_with_only_a_checkpoint_is_refused`, in
`crates/ops/src/data_dir.rs`. Both fail without the fix. So do the two tests after the first, which move a founder and a joining node.

**Cost.** A node that moves before it holds its seat, from a disk that stays read-only, reports `old_log` until it is restarted. If a node
of 0.3 moves at that stage, a recovery refuses the old directory, with its predecessor's log, until the record is deleted.

**Rejected.** Recording every move. A successor that is never activated, or a joining node that never votes, would then have the seat's
only true log refused.

## A node of 0.3 whose move cannot be recorded

Such a node acks as soon as it has a directory, and deletes nothing. Keeping the directory from it was rejected at first: if its old one is
gone, it could never save its memory.

**Fix.** The supervisor keeps the directory from it, logs why, and tries the record every 2 s. The node has one log meanwhile, with every ack.
It is given the directory if the old one is deleted, or once it is halted, since it then acks nothing more. That meets the objection.

**Tests.** `crates/cli/tests/cluster/upgrade/unrecorded_moves.rs` has one for each of the three ways out, on the real node of 0.3. All fail
without the fix. None plays a recovery.

**Cost.** A majority in that state stalls until the record is mended, or takes a halt and a recovery, as in
[J64](J64-a-halt-beside-an-old-log-never-ended.md). If only a link was changed, the node goes on in its old directory and looks healthy. Only
the supervisor's log says so, and a recovery finds no log at the path until the link leads back.

**What is left.** If the new directory holds a checkpoint, as a clone does, the node is moved as in 0.3. There are then two logs, and the node
writes to one. Holding it back would leave the stale one at the path, where a recovery looks first. A supervisor of 0.3 guards nothing.

**Rejected, on paper.** Ending the node: equal disks fill together, and a full disk can fail the record, so a change of disks could close the cell.
Having the supervisor delete the old log: before the move the node may write another or be left with none, and after it the node has already acked.

**Later.** Nodes of 0.3 no longer run beside this release, and [the record is deleted](../marks.md). Every node now deletes its old log before it acks.
The tests of the record and of 0.3 are gone with them.
