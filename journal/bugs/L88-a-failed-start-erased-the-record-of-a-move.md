# A `--start recover` that failed beside a running node erased the record of its move

Status: fixed, and [the record of disks has since been deleted](../marks.md), with this bug's test

Found by: two testers of the fix of L85

**How it showed.** Nodes had been moved to full disks. `--start recover` there exited 1, since they still ran. With a little room they then acked on checkpoints alone. After a power cut a
recovery took the old disks with no warning, and a locked account's backup booted with three attempts.

**Cause.** The start found nothing written in the new directory, and took the move off the record, before anything had the directory's lock.

**Fix.** The record is changed only while the start holds that lock. The verdict does not depend on it, so a start just after a node's end goes on as before.

**Test.** `a_start_beside_a_running_node_leaves_its_move_on_record`, in `crates/ops/src/data_dir.rs`, fails without the fix.

**Cost.** A start that meets a node which is just ending leaves the earlier directory refused, until it is repeated.

**Limits.** It did not cover a node that is paused between the record and its taking of the lock. M40 does.
