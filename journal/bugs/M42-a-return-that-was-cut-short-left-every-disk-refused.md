# After a return that was cut short, both disks were refused

Status: fixed, and [the record of disks has since been deleted](../marks.md), with this bug's test

Found by: a tester of the operator's tools

**How it showed.** Nodes moved from A to a small B, acked there, and were given A again. The power failed after A's new checkpoint was written, and before its old one was deleted. Each disk's error
pointed at the other. Nothing was lost, but no plan could be made.

**Cause.** The fix of L89 refused A until B had shown no log, and had no way on if B had one.

**Fix.** Under the rule of M41, A's error names the older checkpoint to move out. It does not call it out of date, and says to keep it, and to put it back if the newer one is unreadable.

**Test.** `a_return_that_was_cut_short_names_the_checkpoint_to_move_out`, in `crates/ops/src/data_dir.rs`, fails without the fix. The tester's case recovers every write after that step.

**Cost.** None.
