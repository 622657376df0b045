# Is a node's memory bounded under steady boots?

Under steady boots of 2,000 volumes, a node had grown from 61 to 82 MiB in 24 minutes. All voters would run out together, so a leak would close the cell.

**Every structure that we found to grow with boots has a cap, and the core's heap is flat under test.** Some caps take over 200,000 boots to reach, which explains slow growth.
The runs on processes, at the end of this page, are weaker evidence: resident memory also keeps the allocator's free space.

## What grows, and its bound

| Structure | Grows with | Bound |
|---|---|---|
| Raft's entries | Claims and folded tips | 24 MiB by weight, and a snapshot's worth more for a lagging member |
| Claims, incidents and takeovers | Boots | 16,384 events each |
| The events' time stamps | Boots | 65,536 |
| Launches that have shaken hands | Boots | Two sets of 100,000 |
| Launches that `Repeats` has spared | Boots | The same, for each I/O thread. Its table of requests has a fixed size. |
| Launches refused for their key's share | Boots | `REMEMBERED_REFUSALS` |
| Records, tips and changed rows | Volumes, and not boots | One for each volume, under at most three layers |
| Machines' debts and counts of log lines | Machines | Those charged lately, and those of the last 10 s |
| Events that wait to be logged | Boots | 256 batches |
| Hellos and held welcomes | Boots at once | 8 MiB and 1,024, for each I/O thread |
| Clients' links | Connections | A fixed number, and 16 MiB of buffers for each I/O thread |
| Unsynced writes | A slow disk | 32 MiB |
| What waits for a peer | A slow link | 16 MiB, and 16 parts of a snapshot |
| Sessions | Nothing | A node derives a session's keys from the cell's secret. |

## The test

`the_heap_stops_growing_under_steady_boots_elections_and_restarts` counts the live bytes of three cores. 500 volumes boot 200,000 times, each time on a new machine,
and each boot writes and fences its predecessor. The leader is paused 20 times, and one seat restarts as often. Entries are kept up to 64 KiB.

| Boots | 0 to 50,000 | to 100,000 | to 150,000 | to 200,000 |
|---|---|---|---|---|
| Bytes added, the same in four runs | 51,374,454 | -142,656 | -53,160 | -70,008 |

A planted leak of one byte a boot on each node fails it. It has no I/O threads. The stamps and the sets of launches have tests of their own, and the other rows outside the core were only read.

## The first runs

Twice, three nodes served 446,000 boots of 2,000 volumes in 30 minutes: a `program-crash` of every program each 8 s. They were debug builds on a
machine that was badly overloaded, with 14 and 15 elections. The second build also printed the heap in use, from `mallinfo2`.

| Minute | Resident, first run, MiB | Resident, second run | Heap in use, second run |
|---|---|---|---|
| 1 | 29 to 31 | 36 to 40 | 28 to 34 |
| 6 | 65 to 73 | 78 to 82 | 64 to 66 |
| 11 | 67 to 77 | 81 to 87 | 59 to 65 |
| 19 | 76 to 85 | 93 to 99 | 68 to 80 |
| 29 | 81 to 94 | 96 to 102 | 69 to 80 |

- The first six minutes add about 500 bytes a boot. That fits the filling of two capped stores: 24 MiB of Raft entries by weight, and 16,384 events.
- The step from minute 11 to 19 came while the machine was at its busiest, and boots waited up to 53 s. Queues that keep their largest size would explain it, but that is a guess.
- In the last ten minutes, with about 150,000 boots, each heap grew by about 1 MiB. That is within its swings, but could also be a leak of 8 bytes a boot.

A run of hours on a quiet machine, with a heap profile at each end, would settle it. The alert `TallyguardMemoryNearlyFull` stands meanwhile.

## Two longer runs

Both had three nodes and 400 boots a second, on a machine whose load was 100 to 200 on 32 cores.

| Minute | 8 | 18 | 28 | 38 | 48 | 58 | 68 |
|---|---|---|---|---|---|---|---|
| Resident MiB of a release build, over 1,676,000 boots and 53 elections | 74 to 82 | 82 to 90 | 85 to 94 | 91 to 103 | 93 to 104 | 98 to 107 | 99 to 103 |

The second was a debug build that printed its heap in use. The table has the least of each two minutes.

| Minute | 4 | 10 | 18 | 28 | 34 | 40 |
|---|---|---|---|---|---|---|
| Heap of the node that had least, MiB, over 916,000 boots | 44.0 | 51.4 | 51.6 | 55.1 | 57.0 | 58.6 |

One node at a time held about 8 MiB more, probably the leader. From minute 10 to 18, 190,000 boots added at most 0.4 MiB to any node, which speaks against a leak with each
boot. The later steps came as the machine's load peaked and those 8 MiB moved from node to node. Queues that keep their largest size would explain them, and
so would a leak with each election. **So the bound is still not shown.** The next run needs a quiet machine, first with no election and then with many.

## A run of 1,598,000 boots

Three nodes of a release build served 333 boots a second for 80 minutes, with 12 elections, on a machine whose load was mostly 100 to 200.

| Minute | 5 | 21 | 39 | 55 | 65 | 75 | 79 |
|---|---|---|---|---|---|---|---|
| Anonymous resident MiB | 50 to 58 | 70 to 75 | 78 to 79 | 79 to 81 | 80 to 83 | 81 to 85 | 81 to 86 |

**That curve is not flat.** The last 800,000 boots added 3 to 7 MiB, or 4 to 9 bytes each. The test rules out the core. The allocator's free space would explain it,
and so would a small leak in the I/O threads. A heap profile of a process would tell them apart. At that rate, a GiB takes over 100 million boots.

## A run of 2,790,000 boots

06f2550b then served 1,660 boots a second for 28 minutes, with its logs in memory and no election.

| Minute | 3 | 8 | 13 | 19 | 21 | 28 |
|---|---|---|---|---|---|---|
| Anonymous resident MiB of the largest node | 68 | 77 | 80 | 81 | 85 | 86 |
| The other two | 56, 57 | 64, 63 | 66, 65 | 69, 63 | 73, 70 | 72, 72 |

The last two million boots added about 9 MiB, or under 5 bytes each, so elections are not the cause. It rises and falls in steps, and ends no higher than the run with 1.2 million fewer boots.
That points to the allocator's free space, and does not prove it.

## The profile

A counting allocator in the node's image gave the live bytes by size, beside `mallinfo2`. Three nodes of a debug build served 1,000 boots a second. The figures are one follower's, in MiB, and each row is one run.

| | Holes, at about 0.2 million boots | At 1.3 to 1.5 million | Resident, at the same two points |
|---|---|---|---|
| As it was | 14 | 29 to 34 | 59, 77 to 83 |
| `malloc_trim` every 10 s, which took up to 4 ms | 10 | 28 | 51, 64 |
| A fixed threshold for mappings | 8 | 17 | 53, 69 |
| **That, and entries packed into blocks** | 9 | 9 | 56, 61 |

Live bytes stayed between 47 and 57 MiB in every row, so the growth was the allocator's. The third row looked flat for its first 600,000 boots, and we nearly stopped there.
The leader had held 8 to 10 MiB more than its followers, and now holds about the same.

At 400,000 writes a second with a storm of 15,000 boots, on 32 cores, in alternate runs:

| | CPU-µs a write | p99, ms | Fleet's lateness at p99, ms | CPU that the host withheld, s |
|---|---|---|---|---|
| Before | 23.2, 22.3, 22.4 | 88, 75, 47 | 2.4, 1.4, 0.8 | 15.9, 0.7, 1.6 |
| After | 22.9, 22.7, 21.9 | 93, 72, 50 | 1.9, 1.4, 0.8 | 1.2, 1.3, 1.8 |
