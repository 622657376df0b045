# On slow disks an election under load took up to 35 s

Status: fixed
Found by: a tester of the core, with real processes

**How it showed.** Each `fdatasync` took 200 ms, four programs wrote, and the leader was killed. The election took 7 to 35 s, in up to 13
terms, and 5 boots of 7 failed. Release 0.3 took 3 to 16 s.

**Cause.** Each of an election's four messages waits for the writes before it, and writes go on without a leader. The timers allowed
only for the links, so voters stood again before their answers could come.

**Fix.** Only timers changed. Each member times its syncs, and takes the quicker of the last two, so that one stall does not show. Above
5 ms it tells its peers (`Opinion::SyncsIn`). An election's lag grows by four times the time of the quickest majority that it hears,
up to 2 s. A minority cannot raise a majority's time. The same case now takes 1.9 to 3.2 s, in one term, 6 times of 6.

**Tests.** `an_election_on_slow_disks_mostly_takes_one_attempt` in `lab/sim/src/tests/bad_disks.rs`, which fails with the old timers planted.
With syncs of about 250 ms, 40 seeds each took these times. A voter then still went by its own disk too, if that was slower.

| Voters | Slow followers | Old median, worst | New median, worst |
|---|---|---|---|
| 3 | 2 | 5.4 s, 26 s | 1.5 s, 2.2 s |
| 3 | 1 | 1.9 s, 13 s | 0.8 s, 4.2 s |
| 5 | 4 | 3.3 s, 21 s | 1.5 s, 1.9 s |
| 5 | 3 | 0.9 s, 1.8 s | 1.4 s, 2.0 s |
| 5 | 2 | 1.2 s, 7.4 s | 0.7 s, 1.4 s |

**Cost.** The opinion is new at level 4. Below it, elections keep the old timers, unless a bare majority is left and the voter itself is slow. If the first in turn cannot win, the next
waits four syncs longer, in an idle cell too. And a quick voter no longer overtakes a slow one whose turn is first, as in the fourth row.
Disks that sync within 5 ms see no change.

**What failed.**

- Going by one's own disk alone. Beside one slow voter, a quick one gave up too early, and the median was worse than before.
- The longer of one's own time and the majority's. A node with a fast clock then took its disk for slow and held back. That made the progress
  tests' hostile candidates harmless, so a planted bug went uncaught.
- Three times the sync, not four. About one election in twenty split its votes.

**Rejected, on paper.** Leaving out a disk that is idle, since it may get the rounds just when the leader dies.
And letting ballots pass the unsynced tips. It changes what is durable before a message leaves, and a voter whose disk
has failed could then win.

**Later.** These timers are gone, since [ballots no longer wait for the disk](../slow-disk-elections.md).
