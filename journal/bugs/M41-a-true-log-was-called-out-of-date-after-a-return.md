# After a move away and back, the only true log was called out of date

Status: fixed, and [the record of disks has since been deleted](../marks.md), with this bug's test

Found by: a tester of the operator's tools

**How it showed.** Each disk had its own record. Nodes moved from A to a small B, acked on checkpoints, and were given A and then B again, with no further write. After a power cut B was called
out of date. A's error said to delete its record if B had no later log. That lost three acked writes.

**Cause.** The second stay in B "came with" the checkpoint of the first, which was taken for a stale copy. Each stay was judged alone, by special cases that L85, L88 and L89 had each added to.

**What must hold.** No stale log is taken in silence. No message calls a true log out of date, or advises a step that loses writes. Refusing is always safe.

**Fix.** One rule replaces the cases. Each checkpoint belongs to the last stay in its directory that began without it. A directory is taken only if no stay elsewhere follows that of its oldest
checkpoint. A stay is forgotten only if its directory has no checkpoint from then or later. No error advises deleting a record on a guess. With a record on each disk, neither can know what the
other disk holds, so both refuse, and the manual has the operator compare the checkpoints' numbers.

**Test.** `a_log_that_the_node_left_and_came_back_to_is_not_called_out_of_date`, in `crates/ops/src/data_dir.rs`, fails without the fix. `crates/ops/src/disk_history/model.rs` plays every
history of up to four moves among three disks, with seven outcomes for each move, both layouts of the record, and six orders of offering the disks. The tester's case recovers every write by the manual's step.

**Cost.** With a record on each disk, that step is by hand. The record's format is the same.

**Rejected.** Forgetting every stay that has no checkpoint. One that was moved out and put back would then look like a stale copy.

**Limits.** The model has one launch, no clones (see M44), and a node that is done with each directory before it is handed the next. By reading, a node that lags two moves behind could write
a checkpoint that is counted to a later stay in the same directory. It would then have to ack in the disk between, and lose power before it takes the move that is already waiting. That was not seen.
