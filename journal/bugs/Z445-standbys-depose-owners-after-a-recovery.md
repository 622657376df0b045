# After a recovery, standbys depose owners that should carry on

Status: open
Found by: the check of clients' records, and a review of its finds

**How it shows.** After a recovery that lost nothing, 4 of 40 standbys that had slept through a change of owner fenced their owners. It is a race.
In release 0.7, standbys also won when a spare that both needed returned 15 s after the recovery. That no longer shows, on real processes or in the
simulator, though no change was aimed at it.

**Cause.** A dormant standby's epoch is stale, so `yields_to_a_renewal` is false, and it waits one second in place of a timeout. Its wait also starts
before anybody could claim.

**The fix to try.** The rule of [Z444](Z444-a-standby-deposes-a-well-owner.md), with a wait of one timeout from the standby's own receipts.

**Test.** `known_issue_a_standby_that_slept_through_a_launch_lets_its_owner_carry_on_after_a_recovery`.
