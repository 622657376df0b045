# A standby that missed a recovery between two moves took over on the old state

Status: fixed
Found by: a tester of the core. It was a hole in the fix of Z421.

**How it showed.** A standby was cut off while its volume moved, lost a deletion in a recovery, and moved back. It then took over on two receipts, with no word from the homes that had the proof.

**Cause.** It took a head with no owner for a plain fence if it had seen that epoch with an owner, wherever the volume had been since.

**Fix.** It remembers the count of moves with the epoch.

**Test.** `an_owner_that_went_while_the_volume_was_in_another_cell_may_have_gone_in_a_recovery`

**Cost.** A launch that sees an owner, and next sees the volume moved and fenced, needs two whole zones as after a recovery.

**What its tester tried.** The change was read and the first script passes. No other route was tried.
