# A seat counted on a parked member that was gone

Status: fixed
Found by: the simulator, in two of 124,000 seeds at ab172882 (5014153, and 5039450 with shrunk limits).

**How it showed.** A cell of five was changing the voters of two seats, and one of those had lost its old member. A third voter parked, its keeper answered a roll call,
and then the keeper died or was hidden. The other changing seat now had to go back to its old member, and never did. The cell had no leader. No answer was wrong.

**Cause.** The keeper's tally had two jobs. For the keeper it shows that a majority has spoken since a nonce, which stays true. The launch also read it as who is there
now. An earlier fix had called the roll again, but only after it had found a running majority. With [T10](T10-two-seats-made-way-for-each-other-for-ever.md), this was the third bug in that reading.

**Fix.** The launch keeps its own record of who is there.

- It asks every 50 ms anyway, and now counts a member only while its answers keep coming. One second of silence ends that. This also ends a stale `can_resume`, on which `recover` refuses.
- A member answers its own roll call like any other, which replaces T10's patch.
- A seating does without voters that are still parked, if it can. With a bad disk in place of the dead keeper, the cell had stalled in the same way. No seed shows that, since the calm mends all disks.
- A seat with two voters chooses early only when the answers settle the choice. Otherwise it waits the second that silent voters get.

A new nonce each second was the other option. Each would empty the tally for a round trip, so `can_resume` would flicker, and choices would be made on part of the answers.

**Tests.** The first three in `lab/sim/src/tests/parking/roll_calls.rs` fail without the fix. `struck_swaps.rs` aims random losses at open changes of voters.

**The rest.** An answer does not say whether a parked member's log can be read. So if two changing seats had to split between old and new members, and the one that was
picked to go back had a bad old log, the other did not try. That was the fourth bug in the choice, so the choice is deleted. Each seat now runs both of its voters, in
[two launches](../second-launches.md). The test is `either_of_two_changing_seats_can_do_without_its_old_members_log`, in `lab/sim/src/tests/parking/struck_swaps.rs`.

**What its tester tried.** 56 rounds in which two seats of five were restarted, and one or two voters killed. The cell always opened within 8 s. It found X270.
