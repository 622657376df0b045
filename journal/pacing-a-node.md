# Fewer wake-ups for each write

## The problem

At Keyhold's load a node's work on the writes themselves is under half of its processor time. The rest is sleeping, waking, packets and syncs.
At ten times that load the core's thread is full. [The earlier trace](write-path.md) left three designs to weigh: lanes by volume, threads that share the write's path by role, and fewer wake-ups.

Separate machines came only late, and have [their own section](#on-separate-machines). The other figures are from one quiet 32-core machine, whose five nodes share a disk with a sync of about 0.6 ms. The load is the benchmark's driver, straight to the nodes.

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
A block holds 70 writes, so a lightly loaded cell never waits. A round that has gathered for about half a millisecond starts when votes leave, and shares their packets. A disk that takes 1 ms gains only from the second rule.

**Ignoring the peers** halved the core's wake-ups, and is the only variant that comes near 0.6 times the cost. But votes then lie unread, which added 1 ms to the p99, and the target allows none.
Client threads that nap between reads saved nothing, in runs on a busy machine.

## At millions of writes a second

The shares are from a profile on a busy machine. The processor times are from single runs in which the driver was behind.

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

## On separate machines

Five 8-core virtual machines held a new cell, and sixteen more made the load. Their network is a tunnel in user space. Release 0.2's p99 at Keyhold's load was 8.9 ms, so the bound was 11.1 ms.
Runs lasted 3 to 8 s for each figure, not the 60 s that the targets ask for. One setting's p99 drifted between 12 and 15 ms within a run, so only larger differences mean anything.

### The floor

A bare echo sent the product's bytes: 137 for a request, 55 to each of two peers in a round each millisecond, and 42 for the reply. It had no cryptography and no state, and did not choose near peers.
Each sender made a packet every 0.8 ms, and the wait for that packet is left out. The figures are the middle machine's, from one run each.

| p50 and p99, ms | 16 senders | 32 senders | 80 senders |
|---|---|---|---|
| 1,000,000/s | 4.3, 8.5 | | 8.6, 16.2 |
| 2,000,000 to 2,250,000/s | 4.8, 7.0 | | 8.9, 16.3 |
| 4,000,000/s | 6.0, 170 | 6.3, 12.7 | 12.1, 23.5 |
| The same with no sync | 4.8, 8.1 | 6.5, 18.7 | 10.9, 19.9 |

So packets cost more than bytes: five times the senders hurt more than four times the rate. A gateway carries about 100,000 writes a second, so ten times Keyhold has 40 senders or more.
With 32 the echo is already over the bound. It was within it only with 16 senders and no disk. The 170 ms was one stall, which we did not trace.

### The product

The driver had 32 senders, except where a row says otherwise. No write failed in these rows.

| Writes a second | p99 ms, release 0.2 | p99 ms, today | The nodes' cores |
|---|---|---|---|
| 800,000 | 9.7, 10.9, 11.2 | | 6.1 |
| 1,000,000 | 11.5 | 8.1, with 16 senders | 6.8 and 5.2 |
| 1,500,000 | 19.8, with 48 senders | 12.7, 12.3, 12.9 | 7.8 and 7.1 |
| 2,000,000 | | 15.6; 13.1 with 16 senders, and 19.5 with 48 | 8.3 |
| 3,000,000 | | 45.6 with 48 senders, and 26 to 29 after the first second | 11.2 |

The rows of today with 16 and 48 senders are from before the last change below. At 3,000,000/s a write's mean of 14.7 ms was 8.0 on the network, 3.0 in the sync and 3.3 in the coordinator. The core's thread was 67% busy.
Two cells on the same five machines **collapsed** at 4,000,000/s in their one run. Nearly every write failed, the driver fell 18 s behind, and each server received twice the bytes that the rate needs. No promise was broken. We did not trace it.

### What else was tried there

| Change | Result | Kept |
|---|---|---|
| A large round goes to the coordinator's two neighbours in the circle of ids, which choose it too, and a round waits up to 1.4 ms for votes to leave with | 7% fewer packets. At Keyhold's load the p99 was 9.3 and 9.7 ms, against 10.1 twice. At 2,000,000/s it was 17.5 and 14.9, against 12.1 and 15.3, which is no gain and may be a loss. | Yes |
| Also, 4 ms before the other voters are asked, and fewer surveys | 5% fewer bytes, and no gain in the p99. A failure would cost more. | No |
| Ignoring the peers between syncs | At Keyhold's load 3.5 cores against 4.0, and 0.6 ms more at the median. At 2,000,000/s, 2 ms more. | No |
| A near majority for small rounds too | At Keyhold's load **3.3 cores against 4.0**, with the same p99. It saved nothing [before](write-path.md#what-did-not-help), when rounds and votes had separate packets. | No |
| Rounds every 0.7 or 2 ms; a twentieth of the checkpoints | No gain, in a run whose driver was late | No |

The near majority for small rounds is the one real trade-off. It would leave every write of an ordinary fleet on three disks and not five, which matters in a recovery from old or cut logs. It would also not reach the target by itself, so we kept the copies.

### What is left

At 2,000,000/s the median is about 3 ms above the echo's, of which 0.4 is the wait for a packet. The rest of the wait is the network's, and grows with the senders.
So the next gain is in fewer senders for each node, by a gateway that keeps to one voter, or by a second tier that merges gateways' packets.

## Wrong turns

- A driver thread makes at most 250,000 writes a second. Our first quiet runs had too few, so their waits at high rates were the driver's, and only their processor times are used above.
- The driver behind gateways never recovered from a pause of 200 ms, with the nodes idle. We first blamed that hour's changes to the relays. It was older: a gateway's allowance for one link, which a hot host could spend for good. That is mended.
- The change of timing left one planted bug of the simulator uncaught. Its scenario had stopped reaching the state that it was written for, and only chance had caught it since. The scenario now freezes the node's peers too. The bug is caught again, but only after a minute's search, so the check is still weak. Freezing a *leader's* peers for over a second should be surer.
