# A restored move brought a fenced owner back

Status: fixed at level 8
Found by: a tester of the core. Release 0.7 has it too.

**How it showed.** An owner was paused, its volume moved, and a successor deleted a key. The new cell was recovered from disks that lacked the arrival, and `order resend --delivered` restored it.
The old owner woke, read the deleted key, and with one copy had four counters acked a second time.

**Cause.** The record that was sent again still named its owner. That owner had never met the lost cell, so nothing told it of a recovery.

**Fix.** A record that is sent again to another identity than before loses its owner, as it would have in that recovery. The owner then claims again in place, which searches its storage first and jumps to the new generation.

**Test.** `a_record_that_is_sent_again_to_a_recovered_cell_has_no_owner`. The model of renewals already had this as its flaw `BelievesARecordThatNamesIt`, but took it that every owner notices a successor. A resend is now that model's step `recover`.

**Cost.** A program whose move was open during a recovery of its new cell claims once more.

**What its tester tried.** The change was read and the first script passes. No other route was tried.
