# Fewer wake-ups for each write

## The problem

At Keyhold's load a node's work on the writes themselves is under half of its processor time. The rest is sleeping, waking, packets and syncs.
At ten times that load the core's thread is full. [The earlier trace](write-path.md) left three designs to weigh: lanes by volume, threads that share the write's path by role, and fewer wake-ups.

No separate machines could be had for this work. All figures are from one quiet 32-core machine, whose five nodes share a disk with a sync of about 0.6 ms. The load is the benchmark's driver, straight to the nodes.

## At 400,000 writes a second

One build had every variant behind a setting, and changed it each 3 s within a run. Twelve driver threads stood for gateways. There were three runs, and in the first the machine's host took up to 3.6 cores away.
The code is in "Try ways to wake a node's threads less, each behind a setting", and the next commit removes it.

| Design | The five nodes' cores | p50 ms | p99 ms |
|---|---|---|---|
| As it was | 5.6, 5.6, 5.7 | 2.9, 2.3, 2.3 | 5.5, 3.9, 5.0 |
| The same, at the end of each run | 5.6, 5.7, 5.8 | 4.4, 2.3, 2.2 | 8.8, 3.6, 3.3 |
| By role: the log's thread sends the votes itself | 5.4, 5.5, 5.6 | 3.3, 2.4, 2.4 | 7.1, 3.6, 3.5 |
| Also, a client thread starts the round itself | 5.7, 5.6, 5.7 | 3.0, 2.3, 2.4 | 5.6, 3.4, 3.6 |
| **Syncs 0.9 ms apart, and rounds leave with the votes** | 5.2, 4.6, 4.7 | 2.9, 2.5, 2.5 | 4.9, 3.6, 3.6 |
| Also, the core ignores its peers while the log is busy | 4.0, 3.6, 3.6 | 3.4, 3.1, 3.1 | 5.3, 4.9, 4.5 |
| Also, one call that writes and syncs | 4.1, 3.7, 3.6 | 3.5, 3.1, 3.1 | 5.7, 4.6, 4.5 |
| Or also, a near majority for small rounds | 3.7, 3.4, 3.4 | 3.6, 3.3, 3.3 | 5.2, 4.8, 5.2 |

**By role.** The core went behind a lock, and a thread with news took its turn in place of waking it. We expected fewer wake-ups and a shorter wait. The work only moved: the core's thread lost 0.08 of a core and the log's gained 0.07.
The core still woke 4,000 times a second, since its peers' packets and its timers wake it, and not its own threads.

**Spaced syncs.** A quick disk synced almost each round by itself, and each sync brought its own votes, packets and wake-ups. Now a sync of more than one block is followed by the next no sooner than 0.85 ms after it began.
A block holds 70 writes, so a lightly loaded cell never waits. A round that is within 0.5 ms of its time starts when votes leave, and shares their packets. A disk that takes 1 ms gains only from the second rule.

**Ignoring the peers** halved the core's wake-ups, and is the only variant that comes near 0.6 times the cost. But votes then lie unread, which added 1 ms to the p99, and the target allows none.
It is worth another trial where wake-ups are dearer and the p99 is three times this one. Client threads that nap between reads saved nothing, in runs on a busy machine.

## At millions of writes a second

| Where the core's thread spends its time at its limit | Share | What we did |
|---|---|---|
| Reading records, once to start a round and again to ack | 33% | A large round keeps what the first read gave, with the log's index. If no entry has been applied since, the ack uses that. |
| The kernel | 16% | |
| Copying requests and answers between threads | 10% | |
| Decoding rounds, and the peers' cipher | 4% and 5% | Nothing. A tip takes 13 ns to encode and 16 to decode, so passing a round's bytes to the log undecoded could save about 2% of a write. A quicker encoder took 8 ns, and was not worth its code. |

The kept record changes no rule, since a state changes only with its index. With no second read at all, the thread went from 0.68 of a core to 0.61 at 2,000,000/s, which bounds the gain.
The model has scenarios of a busy cell for this, and catches the planted bug of an ack by an old state as a lost write.

**Lanes by volume were not built.** Lanes that share nothing have their own rounds, packets and syncs, so several cells on the same machines show what they would do.
At 2,000,000/s two cells used 11.5 cores where one used 8.7, and each core's thread was 53% busy where the one was 68%. So a second lane costs a third more, and takes under a quarter off the busiest thread, because most of that thread's time goes on each round and not on each write.
They would pay only above about 3,000,000/s, where one thread is 87% busy. A second cell gives that today.

**Shorter names for volumes were not built.** A tip is 55 bytes, of which its digest is 32. A table of names on each link would make it 37, and cost a cache miss at each end on the core's thread.

## Wrong turns

- A driver thread makes at most 250,000 writes a second. Our first quiet runs had too few, so their waits at high rates were the driver's, and only their processor times are used above.
- The driver behind gateways never recovered from a pause of 200 ms, with the nodes idle. We first blamed that hour's changes to the relays. It was older: a gateway's allowance for one link, which a hot host could spend for good. That is mended.
- The change of timing left one planted bug of the simulator uncaught. Its scenario had stopped reaching the state that it was written for, and only chance had caught it since. The scenario now freezes the node's peers too.
