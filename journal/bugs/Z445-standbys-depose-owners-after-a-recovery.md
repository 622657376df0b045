# After a recovery, standbys depose owners that should carry on

Status: open
Found by: the check of clients' records, and a review of its finds

**How it shows.** After a recovery that lost nothing, 4 of 40 standbys that had slept through a change of owner fenced their owners. Standbys can also
win when a spare that both needed returns 15 s after the recovery. Both are races.

**Cause.** A dormant standby's epoch is stale, so `yields_to_a_renewal` is false, and it waits one second in place of a timeout. Its wait also starts
before anybody could claim.

**The fix to try.** The rule of [Z444](Z444-a-standby-deposes-a-well-owner.md), with a wait of one timeout from the standby's own receipts.

**Tests.** None yet.
