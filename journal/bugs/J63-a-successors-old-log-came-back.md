# A log that a node left before it held its seat came back, and a recovery lost acked writes

Status: partly fixed (open for a node of 0.3 whose move cannot be recorded)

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
`crates/ops/src/data_dir.rs`. Both fail without the fix. No test moves a founder or a joining node.

**Cost.** A node that moves before it holds its seat, from a disk that stays read-only, reports `old_log` until it is restarted. If a node
of 0.3 moves at that stage, a recovery refuses the old directory, with its predecessor's log, until the record is deleted.

**Rejected.** Recording every move. A successor that is never activated, or a joining node that never votes, would then have the seat's
only true log refused. Keeping a new directory from a node of 0.3 whose move cannot be recorded: if its old one is gone, it could
never save its memory. So such a node still goes on as it did in 0.3.

**Expected to fail.** `known_issue_a_node_of_0_3_whose_move_cannot_be_recorded_takes_no_write_beside_its_old_log`, in
`crates/cli/tests/cluster/upgrade/rolling.rs`. It stops at the old log that stays, and plays no recovery.
