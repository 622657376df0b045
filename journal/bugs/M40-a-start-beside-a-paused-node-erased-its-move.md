# A `--start recover` beside a paused node erased the record of its move

Status: fixed, and [the record of disks has since been deleted](../marks.md), with this bug's test

Found by: a tester of the operator's tools

**How it showed.** Two paused nodes were given disks of 200 KiB. `--start recover` there exited 1. They resumed, and acked three writes on checkpoints alone. After a power
cut a recovery took the old disks with no warning, and the true volume was refused with `mesh_behind`.

**Cause.** The fix of L88 took the new directory's free lock as proof that no node would write there. A paused node has that directory waiting in its socket.

**Fix.** A supervisor holds a shared lock on `.NAME.disks.lock` from its first change of the record until its node ends or leaves that record's disk. A start changes the record only
while it has both locks.

**Test.** `a_start_beside_a_paused_node_leaves_its_move_on_record`, in `crates/ops/src/data_dir.rs`, fails without the fix. The tester's script now has the old disks refused.

**Cost.** One more empty file beside the data directory. If the supervisor cannot read it, no move is recorded, and writes after one can wait. A tester found that the warning then named
only the record. It now names the lock too, a change of words that has no test.

**Rejected.** Saving only once the recovery node has its ports: it may be bound to another address. Keeping the lock of every disk that was left: they could not be unmounted.
