# After a recovery, standbys depose owners that should carry on

Status: fixed
Found by: the check of clients' records, and a review of its finds

**How it showed.** After a recovery that lost nothing, 4 of 40 standbys that had slept through a change of owner fenced their owners. It was a race.
In release 0.7, standbys also won when a spare that both needed returned 15 s after the recovery.

**Cause.** A dormant standby's epoch was stale, so it took the recovery for a fence, and waited one second in place of a timeout. Its wait also started
before anybody could claim.

**Fix.** Under [the rule for takeovers](../takeovers.md), a head with no owner counts as recovered unless this standby has seen that very epoch with an
owner, in this cell. The timeout counts from when the stores would let the standby claim.

**Tests.** `a_standby_that_slept_through_a_launch_lets_its_owner_carry_on_after_a_recovery` and
`its_wait_begins_only_when_the_spares_that_both_need_are_back`, which catch the planted bug `RenewalGetsNoTime`.

**Cost.** A standby that is launched after a recovery now waits a timeout too, where it waited a second. A plain launch does not wait.

**What its tester tried.** Idle, full and SQL owners carried on through recoveries beside standbys, with an empty record in flight. With the owner dead, a standby took over about 2 s after its timeout of 3 or 30 s.
