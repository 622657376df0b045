# A node's threads, and how often they wake

## The problem

At 400,000 writes a second the whole mesh may spend 12 µs on each. The work that a write needs (two MACs, a table update on five nodes,
80 bytes of log) is about 2 µs. The first profile showed the nodes at 8 µs, with half of it in the kernel, putting threads to sleep and waking them.

## The layout

| Work | Where | Why |
|---|---|---|
| The state machine, and the peers' sockets | One thread | A thread for each peer would add two wake-ups to each hop. The sockets never block, and whole states are coded elsewhere and sent in slices. |
| Client sockets and MACs | One to three doors | A flood then cannot delay a heartbeat. The core gets a request and an 8-byte ticket; keys stay in the door. |
| Syncs | One thread | A slow disk must not stop heartbeats. Submitting from the core's thread with io_uring would save two wake-ups, but needs `unsafe`; not built. |
| Handshakes | Their own threads | One costs as much as some hundreds of writes. |

No async runtime is used: there are few kinds of thread, and each has one place where it waits.

## Measurements

The benchmark's own fleet and gateways were the limit at the time, so these used a scratch load that is not kept: 40,000 real sessions, skewed,
open loop, packed on four links straight to the leader. The figures run from the leader's port and back, on a quiet 32-core machine, three runs each.
"Gap" is how long a batch gathers while another is in flight.

| Gap, doors | At 400,000/s: CPU µs a write | p50 ms | p99 ms | At 1,000,000/s: p99 ms |
|---|---|---|---|---|
| 250 µs, 3, no prefetch | 11.3, 11.0, 10.9 | 1.59, 1.45, 1.41 | 7.1, 4.6, 3.6 | 5.8, 7.2, 4.6 |
| 250 µs, 2 | 10.6, 10.4, 10.6 | 1.44, 1.42, 1.48 | 4.4, 5.3, 6.1 | 3.8, 5.1, 4.7 |
| 700 µs, 2, and at least 500 µs between batches | 7.7, 8.3, 8.4 | 1.63, 1.77, 1.85 | 4.0, 4.1, 4.2 | 5.8, 6.5, 8.0 |
| The same, 1 door | 7.6, 7.7, 8.1 | 1.81, 1.83, 1.94 | 4.8, 3.8, 4.4 | 176, 70, 138: the door is full |
| 1,000 µs, 2 | 7.3, 7.6, 7.4 | 1.83, 2.05, 1.96 | 3.8, 4.4, 4.6 | 9.9, 7.9, 8.6 |
| 1,000 µs, 2, and at least 800 µs between batches | 7.3, 7.3, 7.9 | 1.89, 1.88, 2.18 | 4.0, 3.5, 5.1 | 5.8, 6.6, 9.2 |

One batch wakes some thirty threads across the cell, whatever its size. A longer gap costs 0.3 ms at the median and nothing at the 99th
percentile, and saves a quarter of the CPU time. **700 µs was chosen.** The least time between batches added nothing, because the sync already
gives one, so it was left out and an idle leader still proposes at once. A door does not wake the core for a batch that is not yet due.

The cost is at middling loads, where nearly every write has a batch to itself: at 2,000 writes a second the cell uses about 1.5 cores.

With three doors, one run each on 19 shared cores: 2,000,000/s at a p99 of 6.2 ms. Offered 4,000,000/s, it acked 2,757,000/s with the leader's
core full, in 138 MiB and with no election.

## Tried and dropped

All at 400,000/s, against the row before or the chosen layout.

| Idea | Result |
|---|---|
| A follower starts its write before it applies the last batch | p50 1.74, 1.79, 1.67 ms became 1.70, 1.75, 1.65. Not worth a second entry point into the core. |
| mimalloc, for huge pages | CPU 7.9, 7.9, 7.8 µs became 8.3, 8.4, 8.1, and memory doubled. |
| A door naps 100 µs between rounds, to read more at once | The same CPU time, and 0.25 ms more at the median. |
| Checkpoints staggered among the nodes | No gain that could be told from noise. |

The wrong guess throughout was that cryptography would lead the profile. All MACs together take 0.5 µs of a write and the ciphers 0.15 µs.
Cache misses in the table of volumes took 1.4 µs over the five nodes; looking a batch's rows up in one tight loop first cut that by a third.
