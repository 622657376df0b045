# A permit was granted beside a voter whose syncs took 0.7 s

Status: fixed, at the second attempt
Found by: the tester who checked the promises

**How it showed.** `status` said healthy in 4 looks of 10, and `order permit` tried until it met such a moment.

**Cause.** A voter was unhealthy only while one write had waited for a second.

**Tried.** A node whose last two syncs each took 500 ms told its peers, and the cell was then not healthy. The script passed. But `status` named no seat, no spare took over, and every permit was refused for as long as
the disk was slow (X483). A passing stall could refuse one too. That was worse, so it was undone. A whole fix needs the node's status, the margin and the choice of spares to agree on one rule.

**The fix that held** is in [Slow voters](../slow-voters.md). Its test is `a_voter_with_a_slow_disk_is_named_and_no_permit_is_granted_until_it_is_quick_again`.
