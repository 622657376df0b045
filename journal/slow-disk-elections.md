# Elections on slow disks

Beside a disk whose syncs took seconds, a dead leader was replaced only after minutes (J81, M03), and a hung one after tens of
seconds (J82). Three fixes had stretched the election's timers by a guess at the disks' speed. The last was undone, since a false guess outlived its fault.

## The cause

The Raft library marks every message of a follower as one to send after a sync, because most users write the term and the vote. We write
neither. A member that dies never returns, and one that parks takes both along in its baton. So each ballot queued behind programs' writes for nothing.

## The rule

- Ballots leave at once. Only an ack of entries waits for the disk.
- A voter judges a candidate by its whole log, synced or not, since an ack that still waits will leave later.
- A voter stands only when its own entries are synced. Safety does not need that, but the library panics otherwise. It is known from the last `Ready`
  that had entries, and not from the library's synced index, which can run ahead when an entry is replaced and then put back.
- One whose disk has stalled goes last, since it would only hand the lead on.

The timers' share for disks is deleted, with its cap and its survey of the voters. One figure now sets every wait of an election: a majority's round trip.

The model of Raft among members that park (`lab/models/tests/parking/raft.rs`) now has unsynced entries, which a parking loses, and acks that
leave after later votes. Its 5,484,725 states have no violation. It catches a voter that goes by its synced log, and an ack that leaves with the ballots.

## What it gains

Three voters in the simulator, under load. The median and the worst of 24 seeds, or 32 for a hung leader.

| Time until there is a new leader | Before | After |
|---|---|---|
| The leader dies, and one follower's write takes 200 ms | 0.7 s, 10 s | 10 ms, 30 ms |
| 1 s | 3.6 s, 24 s | 10 ms, 30 ms |
| 2 s | 12 s, 80 s | 10 ms, 20 ms |
| 4 s | 69 s, over 150 s | 10 ms, 20 ms |
| The leader's disk hangs, and all writes take 300 ms | 3.9 s, 8.7 s | 1.2 s, 2.1 s |
| 600 ms | 11 s, 48 s | 2.9 s, 4.9 s |
| 1 s | 16 s, 58 s | 4.2 s, 11 s |

On real processes, with syncs of 2 s and a program writing, a boot after the leader's kill took 12 to 24 s beside one slow disk, and 18 to 28 s
when all three were slow, in 15 runs each on a busy machine. M03 had measured 101 and 111 s for the first. What remains is the boot's own commits.

One thing had rested on the old wait. A bootstrap node whose disk hung could now lead before its first checkpoint was synced, and no leader gives up its own
seat as unwritten. The simulator's test of that caught it, so a voter now stands only after its first sync.

## Two slow nodes that trade a vote (J86)

This had another cause: of equal spares, the lowest seat won, and the last loser had restarted into that place. We could have ranked spares by the
time that they report for a sync, but a spare seldom syncs, and its host can lie. Now the oldest member goes first, which the log knows.

Its test took the order of launches for the order of seats, so with some seeds it watched the wrong spare. It now sorts them, and plants the old rule.

## One estimate for the timeouts

At first only elections used a majority's round trip. Now a wait for another member's answer is a `Timeout`: the old constant, and a number of round trips.
That covers the repeats of a submission, catching up, the start of a snapshot, handovers, doubts, a permit's roll call and orders through a follower.

| Each way | Messages for ten boots' submissions, with constants | Now |
|---|---|---|
| No delay | 10 | 10 |
| 10 ms | 80 | 50 |
| 20 ms | 120 | 10 |
| 45 ms | 260 | 10 |
| 100 ms | 510 | 10 |

The estimate misses up to 20 ms, since an echo waits for a heartbeat, which explains the second row. The other timeouts' gains were not measured.

## What is left

- While a cell still has voters of release 0.4, those hold their ballots, and the new ones no longer allow for it. An upgrade on slow disks can have slow elections.
- The waits after which a voter counts as out of touch keep their own estimate, of the heartbeats' jitter. A steady round trip should not lengthen them, since
  writes wait on them. The other waits for silence do not depend on distance either.
- Some waits for answers stay constant. A status ends its roll call after 500 ms, since probes and tools count on that. A launch that is no member yet has
  no estimate. A round's repeats double by themselves.
