# With no record of disks, a link that was pointed back brought an old log to a recovery

Status: fixed. [The record of disks has since been deleted](../marks.md), so a node that moves always deletes its old log first

Found by: a developer, reading what the guards of A7, H80 and H81 do without a writable parent, birth times or extended attributes

**How it showed.** A running node was given a new directory through a link. The old one was read-only, and the record could not be
written. The node went on acking, and its old log stayed whole, with nothing to refuse it if the path led there again.

**Cause.** Only a change by a mount needed the record or the deletion. A synced link counted as enough.

**Fix.** A node that has its seat acks nothing in a new directory until the old log is recorded or deleted, however the path changed.
That covers a clone too, whose move cannot be recorded. A restart on another disk needs no guard. The new member is admitted by a
majority of the old voters, so any majority of the old logs shows that some of them have been replaced.

**Tests.** In `crates/cli/tests/cluster/recovery/disks.rs`. `a_node_that_can_neither_delete_its_old_log_nor_record_it_takes_no_write_behind_a_link`
fails without the fix. `disks_that_nodes_left_by_a_restart_make_no_plan_even_with_no_record` shows the other half, and needed none.

**Cost.** A node whose old disk is read-only, and whose record cannot be kept, reports `old_log` until it is restarted or that disk can be
written. That includes a link above the data directory, since the old parent is then on the old disk. If a majority is in that state and
the old disks stay read-only, it takes a halt and a recovery, which lose nothing ([J64](J64-a-halt-beside-an-old-log-never-ended.md)).
[J63](J63-a-successors-old-log-came-back.md) extends the rule to nodes with no seat yet.

**Rejected.** Refusing to launch a node where the record cannot be kept. It would stop nodes that never change disks.
