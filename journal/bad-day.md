# What stalled writes after a node's return

## The problem

`bad-day.toml` asks that 99.999% of writes take under 50 ms. A shortened run gave 63, and [every wait over 50 ms followed a restart](hedging-storms.md#what-is-left).
We suspected the megabytes that a joiner writes at full speed. **That guess was wrong**: pacing those writes changed nothing, and no such write took over 2 ms.

Figures are from virtual AMD machines of 32 cores that ran nothing else. Six nodes and five gateways share 12 of the cores, and one disk with ext4 and `discard`.

## The trace

e8ca3a74 has `trial/trial.py`, and the rejoin's pace behind settings that change within a run. It samples every core, records each request to the disk, reads how long each process
waited for a core, and logs every turn of over 5 ms. It then prints all of that for the span of each fault's slowest write.

| Longest wait, ms | What was going on | Now |
|---|---|---|
| 58, 61 | The joiner deleted its predecessor's log. Each segment's discard took 8 ms, and every sync on the disk waited behind it. Only files of 32 MiB or more were freed in steps. | The names go at once. A thread then frees 1 MiB at a time, and pauses for four times as long as that took. Old checkpoints go that way too. |
| 40, 51, 63 | The same discards, but the benchmark's own, as it emptied a node's disk or put an old one back. | It frees them likewise. **This gain is the benchmark's, not the product's.** |
| 50, 81 | The joiner read its old records on eight threads. Nodes and gateways waited 16 to 25 ms for a core. | Two threads, and beyond two million records one for each million, up to eight |
| 45, 48 | Two joiners hashed on eight threads each, and sealed their checkpoints on six. | Likewise |
| 23 to 33 | The drain of 20,000 tips, in turns of 5 to 7 ms on every node. Drains were paced only above 49,152 tips or 1,048,576 records, and this cell has 1,020,000. | Every drain of more than one step is paced. |
| 24, with no fault | All nodes encoded their checkpoints at the same moment, on 3.9 cores. | Each member's interval differs, by up to an eighth in all. |
| 31 | A thousand clones' handshakes took 2.5 cores, and the fleet's own took 17 ms. | [They give way](#clones). |
| 85 | The hypervisor withheld a core three times, for 20 to 30 ms, while programs booted. | |

**A low priority had done nothing.** Snapshots and checkpoints already ran at a niceness of 5. But the platform gives each node a session of its own, and with `autogroup`
Linux weighs niceness only within a session. `SCHED_IDLE` was not tried: it would starve a rejoin on a busy machine, and a link's other messages wait behind a snapshot's coder.

The longest wait in ms, with each change alone, as the trial had it. Each figure is one restart.

| | Its own disk | An empty disk | Two nodes, old disks |
|---|---|---|---|
| As it was | 81, 58 | 26, 40 | 45, 50 |
| Two threads | 23 | 26 | 61 |
| Paced writes, and a pause after each deleted file | 50 | 20 | 48 |
| Both | 27 | 33 | 36 |
| Both, with one thread | 23, 26 | 23, 63 | 51, 32 |

With the threads limited, every wait over 36 ms came with the discards. One thread was no better than two.

Freeing has two traps. A file system with a journal discards only when that is committed, so each step needs a sync. But the sync of a large file that was just copied there
writes it all out first, which took 18 ms once. So the steps sync the smallest of the files. And shortening a file under its name would leave a damaged log for seconds, so it is unlinked first.

f2030132 has all of these changes, and one coordinator at a time. The three restarts then took 19, 20 and 21 ms, or 11, 16 and 20 with one thread. Two stay, since one makes a rejoin slower still: a joiner
with its own disk began its change of voters after about 0.6 s with eight threads, 0.9 with two and 1.7 with one and paced writes. In that run's first half minute the host withheld much time. A calm second then had 152 ms, and the restarts 88, 29 and 36.

## Clones

With one coordinator, a thousand clones cost 89 and 122 ms in place of 31. Their handshakes took 2.2 cores at the usual pace, which filled the mesh's, and one process waited for a core for half of that time.
Every write now passes through one thread, so none escaped.

A slower pace for all would slow every storm on machines with cores to spare. So a handshake's thread measures how long it was kept from a core, and the next launch waits three times that, up to three more gaps.
That ends once a storm has lasted about a second, or hellos wait for 0.7 s. It was not timed by itself. **That diagnosis was wrong:** [some nodes were not pacing at all](#bursts-in-turn).

## Two million writes a second

One run in three had had a p99 of hundreds of milliseconds. A traced run of e8ca3a74 had 2.2 s, with no election. Its slowest writes spent under 90 ms in the node, the round and the sync, and mostly under 20. The rest was before the fleet's
threads sent them, or on the agents' links, and those sixteen threads took up to 15.6 cores. A write costs such a thread 5 to 6 of the 8 µs that it has, so after any stall it catches up slowly. With `--breakdown`, as in that run, it hardly does.
So neither checkpoints nor folds were the cause.

The driver now overlaps its misses of the cache. One traced run of f2030132, without `--breakdown`, had a p50 of 5.2 ms, a p99 of 22 and a longest wait of 45. After its first two seconds, in which the tracer starts,
0.16% of the writes took over 15 ms. That build has the new rounds too, and the fleet still took 5.9 µs a write, so **no gain of the driver's change is shown**. Nor does one run show that the long runs are gone.

## Disks that limit bytes

From level 5, frames of up to 512 KiB are written twice. `lab/bench/limited-disks.py --bytes-per-s 125000000` held each node to a cloud disk's rate, for 5 s of `keyhold.toml` with
`--scale 2.25 --mesh-cores 14 --gateways 0 --host-disk none --threads 16`, which is 900,000 writes a second. Each row is one run, and the fleet was under 0.7 ms late.

| | p50 ms | p99 | Longest | One node wrote, MB |
|---|---|---|---|---|
| Release 0.4 | 4.2 | 7.3 | 16 | 492 |
| Always twice | 2.7 | 92 | 191 | 765 |
| **Once, for a minute after the disk has held back three large frames** | 4.0 | 10.5 | 18 | 614 |

So it had got much worse, and is now near 0.4. A fixed budget of bytes would have been simpler, but would cost a quick disk the [gain of one sync](one-batching-rule.md#two-million-writes-a-second).
The price is three stalls each minute, which runs this short do not show. At 1,600,000 all three were over the limit, with a p50 of 300 to 460 ms, and only 0.4 failed writes.

## Far zones

With 10 ms between zones, a frozen voter's requests each waited until they were late themselves, and the p99.9 of `far-zone-freeze.toml` had risen from 31 to 41 ms.
Now the first late request has the relay probe a node that has gone quiet. If that probe is missed too, all that the node holds is copied. Gateways get no such probe, since that fed the storms,
and nor do cells that answer within 7 ms. On the made-up clock, with 20 ms between zones, 1,358 writes then took 75 ms or more, against 3,654. The longest wait is the same.

## The first whole day

6a5e1a70 ran `tallyguard bench workloads/bad-day.toml` once, with no flag that changes the run: 118 million writes in ten minutes, on a virtual AMD machine of 32 cores. The host withheld 7.5 s, and the fleet was 0.2 ms late at its p99.

| Failed calls | p50 ms | p99 | p99.9 | p99.999 | Longest | Slowest rejoin |
|---|---|---|---|---|---|---|
| 0 | 2.9 | 5.3 | 10.6 | **59, so 50 is missed** | 82 | 1.7 s |

5,852 writes took over 50 ms, where 1,184 may. Of those, 5,818 came in one second, at 449.9 s, ten seconds after a pause had ended. The benchmark's own syncs stalled for 44 ms then. **Why the disk stalled is not known**, since this run
was not traced. It may be the host's disk, or ours. The other 34 took up to 55 ms, three seconds after two nodes had returned on old disks, and the disk stalled for 23 ms then too.

| The longest wait, ms, in the 20 s of each fault | | | |
|---|---|---|---|
| The leader is killed | 28 | 12 | 12 |
| A follower pauses | 16 | 13 | **82** |
| A gateway is killed | 21 | 21 | 25 |
| A follower returns on an empty disk | 15 | 12 | 29 |
| A thousand clones | 16 | 16 | 28 |
| Two nodes pause | 21 | 17 | 15 |
| A gateway stutters | 37 | 22 | 21 |
| 7,500 programs crash | 24 | 19 | 28 |
| Two nodes return on old disks | 18 | 18 | **55** |
| Programs pause | 15 | 14 | 12 |

Before the first fault one write took 38 ms.

Each fault workload ran once with cda02ae and then once with 6a5e1a70, with a warm-up of 3 s and the fleet's `GLIBC_TUNABLES`. No call failed, and the host withheld under 4 s from any pair.
Each release has its own benchmark, so where 0.4's fleet was late, much of the gain is the benchmark's. The other fault workloads were not run.

| Workload | `--scale` | Longest wait, ms: 0.4 | Now | p99.9: 0.4 | Now | Fleet late at p99: 0.4 | Now |
|---|---|---|---|---|---|---|---|
| `failover` | 1 | 237 | 55 | 158 | 11 | 54 | 0.3 |
| `zone-outage` | 0.25 | 147 | 23 | 66 | 7.4 | 0.8 | 0.3 |
| `two-nodes` | 0.25 | 72 | 17 | 47 | 7.6 | 2.0 | 0.2 |
| `gateways` | 0.25 | 45 | 38 | 24 | 18 | 0.8 | 0.3 |
| `stutter` | 0.25 | 33 | 20 | 21 | 13 | 0.3 | 0.2 |
| `restart` | 0.25 | 23 | 12 | 15 | 7.5 | 0.3 | 0.2 |
| `far-zone-freeze` | 0.1 | 111 | 64 | 92 | 46 | 22 | 0.3 |

The last row does not show that the far zones' loss is mended. Its 31 and 41 ms were at half this load, and 0.4's fleet was late here. With one coordinator, a frozen voter also holds more of the writes.

## A denser day, traced

fa63ba5f ran 44 faults in 215 s at the same load, with every request to the disk recorded. The host withheld 26 s. No call failed, the p99.999 was 44 ms and the longest wait 64.

**The disk never stalled for 10 ms**, and no request in a slow write's span took over 3. A trace of freed blocks, on another machine, showed no node freeing more than 6 MB at once after a kill, a pause or a return on old disks.
Nor did we find a timer that touches the disk ten seconds after a pause. So the stall at 449.9 s was probably the host's, but that is not proved.
Nothing can hide such a stall, since no majority can sync. When we held up one sync on every node for 40 ms, at two fifths of the load, the longest waits of six tries were 73, 54, 53, 51 and less.

The faults on numbered nodes take the coordinator and its near majority in turn. They needed no change.

| Longest wait, ms | Each node in turn | Two at once |
|---|---|---|
| Killed, and back after 1 s | 18, 18, 30, 12, 18 | |
| Paused for 2 s | 19, 17, 11, 12, 20, 16 | 22, 16, 24 |
| Syncs slower by 50 ms, or by 200 for two | 12, 11, 12, 7, 9 | 13, 14 |

The two waits over 50 ms came with clones and with two joiners. In the first, the mesh's cores were full: it takes over six when calm, and a burst added four.

## Bursts in turn

69d1cb03 repeated two bursts of a thousand clones, 2 s apart, and a return of two nodes on old disks. Four settings took turns, four times each. The host withheld under 6 s. These are the longest waits in ms.

| | First burst | Second burst | Old disks | Writes over 12 ms, with old disks |
|---|---|---|---|---|
| As it was | 48, 12, 15, 13 | 95, 20, 65, 35 | 29, 21, 22, 17 | 34,600 |
| Bursts at half the pace, and a joiner's threads rest when they have had to share a core | 17, 12, 18, 15 | 41, 44, 28, 42 | 14, 14, 25, 21 | 28,400 |
| Likewise at a third, and a joiner writes 512 KiB at a time | 18, 17, 11, 11 | 16, 31, 58, 13 | 13, 11, 19, 32 | 6,300 |
| Half the pace, those writes, and one thread that never rests | 11, 11, 15, 20 | 29, 28, 90, 27 | 17, 12, 11, 14 | 3,800 |

The pace hardly mattered, but the second burst was far worse than the first. That led to [V10](bugs/V10-most-nodes-did-not-pace-a-burst-of-launches.md): nodes that do not coordinate often did not pace launches at all.
A burst probably puts the gateways' timing requests in step, which brings that on. So the slower pace (e286ecf1) was taken out again.

For joiners we kept the third row. Its 32 came with a stall of the disk. The rests show no gain by themselves, but they cost time only while cores are busy. The paced writes add about 0.1 s to a rejoin with a million records, by arithmetic.
One thread is calmer still, but leaves every cell a voter short for longer.

Reading found one more way to stall a disk. What was not freed within 10 s went at once, which a slow disk or a frozen process would bring about. The steps now double every 2 s instead.
Files still go at once where a node's log stands still and may need the room: after a failed write, at a halt, and when a running member takes a snapshot.

## The spare

We took V10 for the whole cause, and **with its fix the bursts were worse**. That run also had [relays that keep to their core](half-the-wait.md), and a noisier host.
A profile by process then showed [V11](bugs/V11-a-spare-did-not-pace-launches.md): one node did most of the handshakes, unpaced. We should have looked at that before trying any pace.

32dc3772 makes three changes, which were timed only together. A spare paces, a burst starts at a third of the pace, and a relay that wakes late may leave its core for 50 ms.
A burst's handshakes now take 0.75 of a core in place of about 3.

| Longest waits, ms | A thousand clones | Two nodes on old disks | Writes over 50 ms | Longest boot, ms | The host withheld, s |
|---|---|---|---|---|---|
| V10 fixed (fdebe790) | 25 to 105, in 16 tries | 16 to 39, in 8 | 14,241 | 483 | 35 |
| **All three** (f19dddf0) | 10 to 15, in 10 | 13 to 33, in 5 | 0 | 680 | 5 |
| In turn with that, relays never keep to a core | 11 to 19, in 10 | 11 to 17, in 5 | 0 | | |

The price is that a burst of launches takes about twice as long. A large storm takes at most about 0.7 s more, by arithmetic.

## The other fault workloads

Each ran once with cda02ae and then once with 69d1cb03, with a warm-up of 3 s. Two workloads ran at a time, on 16 cores each, and the last three had their logs in memory. No write failed.

| Workload | `--scale` | Longest wait, ms: 0.4 | Now | p99.9: 0.4 | Now | Fleet late at p99: 0.4 | Now |
|---|---|---|---|---|---|---|---|
| `far-zone-freeze` | 0.05 | 160 | 61 | 142 | 43 | 77 | 0.4 |
| `slow-disk` | 0.25 | 74 | 10 | 48 | 5.2 | 0.3 | 0.2 |
| `rejoin` | 0.25 | 364 | 46 | 251 | 12 | 49 | 0.2 |
| `relay-links` | 0.25 | 18 | 11 | 6.9 | 4.9 | 0.2 | 0.2 |
| `peer-links` | 0.25 | 23 | 18 | 7.8 | 6.1 | 0.4 | 0.2 |
| `paused-owner` | 0.25 | 37 | 11 | 13 | 5.4 | 0.3 | 0.2 |

Where 0.4's fleet was late, the row says little. So we ran `far-zone-freeze` once more on a busy machine, at real-time priority, with `--threads 4` and the logs in memory.
Both fleets kept up. The longest waits were then alike, at 57 ms for 0.4 and 56 for 5ba3a74b, and **the p99.9 is still worse**, at 40 against 31.

Some other waits **got longer**. The rejoin took 3.1 s in place of 1.2, with fewer threads. The longest boots of the last three rows took 209, 147 and 712 ms, against 50, 56 and 341.
That build had the halved pace, which fits the last, and today's is slower still. In the first two, a boot probably met a faulty node that carried no writes, and moved on only after 150 ms.

## The result

06f2550b ran the whole day three times. [The earlier figures](earlier-figures.md#release-05-on-one-machine) have the table. No call failed, and **the target is missed in each run**: the p99.999 was 241, 50.4 and 57.6 ms.
The host withheld 567 s from the first, whose longest wait also passed 200 ms.

1,184 writes may take over 50 ms. In the other two runs, 1,455 and 5,206 did. These are the waits over 40 ms.

| At, s | Second run, ms | Third run | What the report names |
|---|---|---|---|
| 115, as two nodes pause | 68 | 41 | No stall |
| 315, likewise | 29 | 41 | No stall |
| 435, as one node pauses | 56 | 21 | The hypervisor, for 27 ms |
| 591 and 589, with no fault | 64 | 74 | The disk, for 38 and 35 ms |

That one stall alone makes the third run miss. We had put the first day's stall down to the host's disk. But two runs stalling within three seconds of the same moment suggests that it is ours, such as a checkpoint that comes due.
It was not traced, and is the next thing to try.

Release 0.7 ran the day twice, with [a slow start for bursts of launches](boot-storms.md#a-slow-start). It missed too, with 60 and 79 ms, and the disk stalled at 582 and 588 s.
That makes four runs with a stall just after the last fault, in which two nodes return on old disks at 580 s. Freeing their files is the first suspect.

## The stall near 590 s

It was not the old disks, but [the kernel writing back the nodes' text logs](bugs/Z770-the-nodes-text-logs-stalled-their-syncs.md). If that is so, the stall must move with `vm.dirty_expire_centisecs`, and need no fault at that moment.
So we shortened that setting on a machine that ran nothing else. The day's fleet and load ran for 52 s, with three storms of 7,500 boots in the first 17 s and no other fault. `cachestat` showed the logs' unwritten pages five times a second.

c1bcf173 and b1cfd601 differ only in the fix, and ran in turn with a new seed for each pair. The host withheld at most 3.2 s from a run, and the fleet was 0.4 to 0.5 ms late at the p99.

| The kernel's expiry, s | 45 | 52 | 59 |
|---|---|---|---|
| Before: 82 MB were written back at, s | 37.5 | 44.0 | 49.0 |
| The longest write began at, s | 37.4 | 43.9 | 49.0 |
| The p99.999 and the longest, ms | 74, 90 | 73, 81 | 85, 95 |
| After: the most that the six logs had unwritten, MB | 1.6 | 1.6 | 1.6 |
| The p99.999 and the longest, ms | 23, 30 | 20, 30 | 19, 22 |

The whole run's CPU time rose by 1%, which is within its range. The longest wait now comes as the first 7,500 programs crash, where it was 28, 19 and 24 ms before.

| Option | Why |
|---|---|
| Put the benchmark's logs in memory | It would hide what an operator's nodes do. The benchmark was not changed. |
| Log no claims | Those lines are the only history that outlasts a cell's bounded record. |
| `sync_file_range` | It is the exact call, but an enclave's filter refuses it, and platforms are upgraded apart from nodes. |
| `posix_fadvise` | Linux starts the writeback, but does not promise to. |
| `fdatasync` on the thread that writes the log | A slow disk would fill the queue, and lose lines in a storm. |
| **`fdatasync` on another thread** | It costs an idle thread in each process that logs. |

Under the shipped units the file is journald's, which a node cannot sync. We fed a real journald 8,000 such lines in 4 s. By default 8.6 MB were unwritten by then, and stayed so.
With `SyncIntervalSec=1s` the most was 6.4 MB, about half of which a burst dirties at once, and all was written within a second of the end. So the setting bounds a writeback, but less tightly than the node's own syncs. We did not time a cell's writes under journald.

We had time for one whole day with the fix, on c49bcd21 with a new seed. The stall near 590 s was not among its four worst seconds, so any wait there was under 49 ms. **But the day still missed its bound,** with a p99.999 of 58 ms, and the host withheld 19 s from it.
The worst waits were 94 ms at 452 s, with no fault and a fleet thread 28 ms late; 81 ms as a node paused at 435 s; and 50 ms as 7,500 programs crashed. None was traced.
