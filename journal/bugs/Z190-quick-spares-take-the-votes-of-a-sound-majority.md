# Quick spares take the votes of a sound majority

Status: fixed
Found by: a second reading of the rule on slow disks. It was never released.

**How it showed.** The benchmark ran three voters and two spares, and added 25 ms to each sync of all three voters. Within about four seconds `status` called all three `slow`.
By the next look, both spares had votes, and so were the cell's majority. The third voter stayed `slow`, and the cell unhealthy, until the fault ended. No write failed.

**Cause.** `SlowDisks::review` compares each disk with the quickest majority among voters and spares. Each node reports its own time, and its host chooses how quickly
a sync returns. So hosts that hold no majority of the votes can set the standard: two spares beside three voters, or two voters and a spare beside five. Every honest voter whose syncs
take over 20 ms then counts as slow, and agrees that its peers are. Those hosts gain a majority, and can close the cell by stopping. The promises say that they can do no more harm than by stopping their own nodes.

It needs no hostile host where the voters' load alone takes their syncs past 20 ms, since a spare syncs little. By our reading, a cell with two spares beside three voters then keeps changing its voters.

**Fix.** Take the times of `membership.voters` alone, and go on judging the spares by that limit. A voter is then slow only beside at least one honest voter.
The cost is that a spare no longer relieves a slow majority, unless its syncs take a second.

**Test.** `two_quick_voters_and_a_spare_take_no_vote_from_the_majority`
