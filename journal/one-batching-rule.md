# One rule for batching, and the shapes of the write path

## The problem

Release 0.4 gathered each write three times: in the gateway, for the round's pace of 1.4 ms, and for the log's period of 0.85 ms.
Shorter timers halved the wait, but cost 38% more processor time. The target was half of the wait at no more cost.

Figures are from a virtual AMD machine of 32 cores that ran nothing else, whose five nodes share one disk. Its `floor` was 0.6 to 0.8 ms.
Each trial is one run of 3 or 4 s, and one setting's p50 varies by about 0.15 ms between runs. *Full* is `keyhold.toml` with
`--mesh-cores 14 --gateways 8`, and *quarter* is `--scale 0.25 --mesh-cores 12 --gateways 4`. No write failed in any trial.
d84894df has every variant behind a setting, and `trial.py`, which runs them. The next commit removes both.

## The roofline

Mean milliseconds at a quarter of the load, by `bench --breakdown`:

| Stage | The least that it can take | 0.4 | Now |
|---|---|---|---|
| The host's sync, and the fleet's own delay | One sync: 0.35 | 0.60 | 0.56 |
| To the gateway and back | Two wake-ups: 0.15 | 0.83 | 0.56 |
| To the coordinator and back | Two wake-ups: 0.15 | 0.44 | 0.47, with the wait for a round |
| In the coordinator | Its MACs: 0.02 | 0.46 | 0.06 |
| To the voters and back | Two wake-ups: 0.07 | 0.07 | 0.14 |
| The third voter's sync | 0.35 on an idle disk. When five logs sync without a pause each takes 0.65, and a round first waits for half of one: 1.0 | 1.51 | 1.02 |
| All | 1.1, or 1.75 with a busy disk | 3.9 | 2.8 |

The work on one write is about 3.3 µs in all five nodes together. BLAKE3 is 0.45 of that, the table of tips 0.35, and the rest is spread thinly.
But **one wake-up costs 40 to 100 µs of processor time** on this machine, since a core that has slept comes back with cold caches.
So at a quarter of the load seven eighths of the nodes' time is wake-ups, and the profile is flat.

## What was built

- **One rule.** A round starts when the last batch ends: the round before it, or the coordinator's own sync, whose votes it then travels with. It waits at most a quarter of a round's time.
- **The core holds the doors.** It reads and answers its clients itself, and hands them back to their threads above about 300,000 requests a second, or under a flood.
- **The log's thread takes the turn** at the end of its sync. It sends the votes, and finds its next batch waiting.
- **The core naps.** During a quick sync it leaves its peers unread, unless a round of its own has begun to get votes. Their rounds could not be written sooner anyway.
- **Frames of up to 512 KiB are written twice in one sync,** and not only those up to 32 KiB.

## What each change gains

At a quarter of the load. The rows of each group ran on one machine, in turn.

| | p50 ms | p99 ms | CPU-µs a write | The nodes' cores |
|---|---|---|---|---|
| Release 0.4 | 3.87 | 5.8 | 41.6 | 2.8 |
| Its timers and threads, with [one sync](node-log.md) | 3.18 | 4.7 | 44.3 | 3.2 |
| Rounds start only when a batch ends; doors held; the log's thread takes turns | 2.48 | 4.9 | 49.6 | 3.5 |
| That, with the relay's gap at 0.3 ms and not 0.9. The next rows vary this one. | 2.61, 2.27 | 5.3, 3.6 | 56.9, 53.6 | 3.9, 3.8 |
| The log's thread takes no turns | 2.30 | 4.3 | 53.8 | 3.9 |
| The doors stay on their threads | 2.58 | 4.5 | 58.2 | 3.9 |
| Only one round open, as in the skeleton | 2.80 | 4.6 | 53.8 | 3.7 |
| No gathering at all | 2.04 | 4.0 | 56.4 | 3.9 |
| *A second machine, and relays with a beat of 0.4 to 0.8 ms:* release 0.4 | 4.13 | 6.7 | 42.0 | 3.0 |
| The rule, with no nap | 2.43 | 4.7 | 52.6 | 3.8 |
| **A nap until a round has a vote** | 2.58 | 4.1 | 45.1 | 2.9 |
| A nap until it has two | 2.90 | 5.3 | 43.4 | 2.8 |
| A nap through every sync | 2.77 | 4.5 | 41.7 | 2.5 |

We expected the two hand-offs to be the cost, and at this load neither saved anything by itself. The core still woke 4,000 times a second for its peers' packets, and each turn only grew.
The log's turns pay because they make the nap possible with no timer. Holding the doors pays at the full load: 23.3 CPU-µs against 25.6.

The log's period did not go entirely. With the logs in memory and 400,000 writes a second, the nodes took 18.4 CPU-µs with no period and 13.6 with 0.4 ms, on a busy machine.
So a disk that is that quick counts as taking 0.4 ms. No disk in the other runs was.

## The shapes

| p50, p99 ms; CPU-µs a write | Quarter | Full |
|---|---|---|
| **Every voter coordinates** | 2.58, 4.1; 45.1 | 4.67, 37; 23.3, while the host withheld much time. 4.32, 14; 25.6 with the doors on their threads. |
| The same, and each round goes to only three voters | | 4.08, 7.0; 22.6 |
| The gateway sends to five voters, with no coordinator | 2.16, 3.9; 67.1 | 9.41, 129; 30.0, on the first machine |
| The gateway sends to three | 2.14, 3.3; 53.1 | 4.48, 12.1; 26.1 |
| One voter coordinates everything | 2.42, 4.1; 37.7 | **3.17, 6.7; 19.5** |

**No coordinator** (5276bf4f) saves 0.4 ms at a light load, and nothing at the full one. Each voter checks every MAC and seals every reply, and the gateway handles three to five times the packets.
The trial flatters it, since the gateway counted the votes and the program checked only one. A safe one changes what a program trusts, and needs a key for each voter. It lost, so it was not modelled.

**One coordinator** (078458f1) is the best shape that we measured, which we had not expected from [an earlier trial](gateway-turns.md) under the old timers. Four voters then sleep only on their disks, and a gateway's replies come together.
At the full load part of its gain is that its flow is heavy, so only three voters sync. It changes no safety rule, but it is not built, because the trial simply had the other voters refuse to serve. A real one needs:

- a hint by which a voter says that it would rather not coordinate, so that hedges still reach it;
- the coordinator's own word that it is getting full, since no relay can see the cell's load;
- a way to judge a slow coordinator when the others carry nothing to compare it with;
- a cure for its tail, since a stall then catches every write and not a fifth of them. In one run with faults, 99.999% took 91 ms against 57.

Three copies for ordinary rounds [were refused before](pacing-a-node.md), and gain too little here to reopen that.

## Two million writes a second

With `--scale 5 --mesh-cores 14 --gateways 0 --host-disk none --threads 16`:

| Largest frame that is written twice | p50 ms | p99 ms | CPU-µs a write |
|---|---|---|---|
| 32 KiB | 6.6 | 20.2 | 5.2 |
| 128 KiB | 7.3 | 20.4 | 5.1 |
| **512 KiB** | 4.7 | 11.5 | 5.3 |
| 128 KiB, with the logs in memory | 2.7 | 6.5 | 5.8 |

A larger frame takes two syncs. That makes the next frame larger, so a log that crosses the limit once stays beyond it. The price is bytes: above 1,000,000 writes a second a node writes up to twice as many.

Each node also wrote a checkpoint about once a second, which took up to 0.4 s. They now come as seldom as the disk's documented budget allows, which at 200,000 busy volumes is 2.4 times less often.
Checkpoints and snapshots also run at the handshakes' low priority. Neither change was timed by itself. Folding was left alone, since no trace showed it.

### The run with an election and 2,979 failed writes

The failures were the benchmark's. Its driver failed a write when that program had 16,384 unacked, where the SDK makes it wait. The hottest program writes 38,000 times a second, so 2,979 failures mean one stall of 0.51 s.
With release 0.4, a program as hot and a majority paused for 0.5 s, 3,125 writes failed. With a pause of 0.19 s none did. The driver now waits too.

The stall itself did not recur. It is as long as [those of the machine](benchmark-stalls.md), and a leader that stands still for 0.1 s is replaced, so that is the likely cause of both.
An election alone does not explain it: with the leader paused for 0.3 s at 1,000,000 writes a second, the longest wait was 29 ms. In three traced runs at 2,000,000 no part of a turn took over 13 ms.

## The result

cda02ae and 3e28f7bb ran in turn, for 5 s each. The host withheld 1, 2 and 10 s from 0.4's three sets of runs, and 10, 5 and 69 s from the new ones. No write failed, and there was no election.

| | Release 0.4 | Now | Ratio of medians | Target |
|---|---|---|---|---|
| Full: p50 ms | 5.4, 5.5, 6.7 | 4.9, 4.0, 6.6 | 0.90 | 0.5, **missed** |
| p99 | 42, 25, 51 | 13, 7.5, 21 | 0.31 | 0.5 |
| The fleet's lateness at p99 | 8.2, 2.5, 7.6 | 0.9, 0.3, 1.5 | | |
| CPU-µs a write | 23.4, 23.7, 23.9 | 24.0, 24.4, 23.4 | 1.01 | 1 |
| Quarter: p50 | 3.6, 3.5, 3.6 | 2.7, 2.4, 2.8 | 0.76 | 0.6, **missed** |
| CPU-µs a write | 40.7, 39.4, 40.8 | 41.5, 39.2, 41.9 | 1.02 | 1 |
| 2,000,000 a second: p99 | 12, 30, 18 | 14, 35, 287 | | 10 ms, **missed** |
| CPU-µs a write | 4.7, 5.1, 4.9 | 5.3, 5.4, 5.0 | 1.08 | |

The full load's p99 is partly the gain of a cheaper fleet, so it does not show that the mesh met its target. At 2,000,000 the tail is no better than 0.4's, and may be worse. In the run with 287 ms the fleet was 141 ms late.
Within 0.4's processor time, five streams of rounds cannot gather much less. One coordinator is the next thing to build.
