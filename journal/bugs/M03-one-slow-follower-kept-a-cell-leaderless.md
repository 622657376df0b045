# Beside one slow follower, the leader's death left the cell with no leader for minutes

Status: fixed
Found by: a tester of the core, with real processes

**How it showed.** Three voters had programs writing, one follower's `fdatasync` took a second or more, and the leader was killed. The other two
held election after election, and boots failed. Running programs were served, and no data was at risk.

**Cause.** J81's timers allow for writes of up to 500 ms, and a write is two syncs. The slow voter's ballots wait for up to two writes.
So the other voter stood before they came, and the votes split. Both then waited about equally long, and split them again.

**The fix that was undone.** Only a timer changed. Once a voter has voted and no leader has come of it, its next campaign waits longer, by the part of the
quickest majority's write time that is over the cap. The first in turn waits twice that part, and each later one four times more. The time
counts up to 2 s after one vote, and up to 8 s after two. The extra wait is worked out anew at each look, so it ends when a quicker
majority is heard. Whose campaigns a voter hears is as before.

Seconds until there is a leader, in the simulator, for 24 seeds each:

| The follower's write | Old median, worst | New median, worst |
|---|---|---|
| 1 s | 3, 17 | 3, 19 |
| 2 s | 10, 59 | 10, 28 |
| 4 s | 54, over 150 (5 seeds) | 24, 56 |

Seconds until the first boot, with real processes on a busy machine. The boot's own commits are part of it.

| The follower's sync | Old | New | Release 0.3, by the tester |
|---|---|---|---|
| 1 s | 48 | 23, 48 | 12 |
| 1.5 s | 57, none in 180 | 47, 51, 59, 92 | 20 |
| 2 s | 101, 111 | 68, 72, 84, 89 | none in 180, twice |

**Tests.** `a_leader_is_elected_beside_one_very_slow_follower` in `lab/sim/src/tests/bad_disks.rs`, and
`syncs_beyond_the_cap_count_only_after_a_vote_and_only_while_they_last` in `crates/mesh/src/consensus/election.rs`.

**Cost.** None while a majority's writes take 500 ms or less, and none before a voter's first vote. Otherwise, if the candidate dies, the first in turn
stands up to 3 s later and each next one 6 s after that. After two votes those limits are 15 s and 30 s. A voter that every majority needs can
cause that wait by telling a false time, or by two stalls in a row that no later write corrects.

**What failed.**

- Letting the cap of every timer grow with the votes or the attempts, in six ways. With writes of 2 s the worst of 16 seeds went from 49 s
  to 54 to 105 s. The votes split as often, and each split cost more.
- No cap at all. The worst took 52 s.

**What that left.** The first election can split its votes as before, and boots are slower than in release 0.3 at syncs of 1 and 1.5 s.

**Why it was undone.** Seed 71304601, one of 420,000, then had no leader after 30 s of calm, with syncs of 8 ms. It passes without the fix. That run warps clocks and stalls disks, so a voter most likely
kept a false time for its syncs, which nothing corrects while there is no leader. A passing fault should not cost a sound cell its leader for so long. The test that passed with the fix went with it.

**The fix that held** is in [Elections on slow disks](../slow-disk-elections.md). Its test is `an_election_beside_one_very_slow_follower_ends_within_30_s`.
