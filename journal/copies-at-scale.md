# Copies under load, and on separate machines

## The benchmark

The targets for copies are about a fleet, so the benchmark needed 500 stores and 30,000 launches in one process.

| Question | Options | Why |
|---|---|---|
| The stores | A process for each; **the real state machine, in the fleet's threads** | One disk cannot stand in for 500. A group's hosts share a thread, so no message passes between threads. The price is that links to stores cost no packets and no encryption. A write also reaches every store at once, so only the simulator would catch an ack on one zone's receipt. |
| A program starts on a home | Start it on any host of its group; **try names until its host is one** | Otherwise the loss of the hottest program's host might take none of its copies. |
| When a volume is mended | The stores' own word; **hash each copy against the last ack** | A store that has not noticed its damage would report a mending of no time. |
| A takeover's end | The volume's next call; **a write as soon as the successor opens** | Most volumes are quiet for seconds. |

These are one run of 3f184fd5 and then one of 6fff9541, at a scale of 0.25, on a quiet machine of 32 cores. Hosts' disks were modelled. No write failed, and no volume was unbootable.

| Workload | p50, p99, p99.999, ms | Takeovers: p99, ms | Three copies, s | `fleet_late_p99_ms` |
|---|---|---|---|---|
| `three-copies.toml` with one copy | 2.56, 4.0, 9.9 | | | 0.2 |
| `three-copies.toml` | 2.62, 30, 56; 2.66, 32, 52 | | | 15; 17 |
| `bad-disks.toml` | 2.54, 15, 40; 2.46, 3.9, 21 | | | 4.6; 0.3 |
| `host-loss.toml`, unharmed programs | 2.56, 26, 87; 2.43, 23, 67 | 1,054; 1,063 | 30; 30 | 10; 10 |
| `zone-loss.toml`, unharmed programs | 2.93, 216, 905; 2.69, 178, 647 | 1,729; 1,425 | 32; 32 | 146; 106 |

The tails are mostly the fleet's own lateness. A write costs it 105 CPU-µs with three stores, against 36 with none. We suspected the beats, which had bunched up because each was timed from the last, and spread them out for the second run.
That may have helped `bad-disks.toml`, but not the others. Their lateness differs with the seed, so we now suspect the thread that gets the hottest group.

## Why the fleet ran late

A profile showed no hot spot. A thread serves about 3,000 copies, so nearly every step of a store misses the cache, and the beats alone took a fifth of each thread on a busy machine. The threads were so near their limit that any burst made them late.

| Whose share | Cause | Change |
|---|---|---|
| The benchmark's | It used 15 threads of its 20 cores, and dealt the groups as if an idle volume cost nothing. | All 20, with the beats counted |
| The benchmark's | Stores' mending, boots' messages, a returning host's broken links, the audit's hashing and the faults' own steps all ran at once, ahead of every call. Real hosts do those on their own machines. | They are chores, of which a turn does 0.3 ms. A zone's hosts so die one after another, about nine on each thread. We did not time that spread. |
| The benchmark's | With two gateways, a lost zone left one to carry 100,000 writes a second and 3,333 boots. The manual asks for enough to do without a zone. | A third gateway |
| The product's | Each beat left a timer that rang in vain, and each write searched five seconds of records several times. | [Both are gone](store-threads.md#what-it-gains). |

No bound, seed or workload changed, and no call is skipped. But the last two of the benchmark's changes make `zone-loss.toml` easier, and we added the gateway after a miss. We had time to measure the changes only in the groups below.

| Build | Workload, at a scale of 0.25 | The unharmed programs, ms | `fleet_late_p99_ms` |
|---|---|---|---|
| All but the third gateway and the audit's pacing | `host-loss.toml`, shortened to 30 s | p99.999: 11 | 0.2 |
| | `zone-loss.toml`, shortened to 46 s | p99.9: 150, and the longest 228 | 5.6 |
| | `three-copies.toml`, for 12 s | p99: 5.9 | 1.0 |
| All | `host-loss.toml` | p99.999: 36, 16 | 10, 0.2 |
| | `zone-loss.toml`, with `--breakdown` and a log of long turns | p99.9: 41, and the longest 112 | 7.2 |
| | `bad-disks.toml` | p99.999: 16 | 0.2 |
| | `three-copies.toml` | p99: 18, 14, 4.8 | 9.3, 1.3, 0.3 |

Every full run met its bounds, but only `three-copies.toml` had three runs. The same build and seed can still be 0.2 or 10 ms late at the p99, for [a reason that we found later](#beats-in-step). In the zone's run, seven of the twenty threads had 93% of the turns over 8 ms.
That run's slowest 0.1% waited 46 ms, of which 31 were on the fleet's side of the gateway and 9 between the gateway and the node.

### Beats in step

Three more runs of `bad-disks.toml`, at 6c1846b7, all missed: their p99.999 was 51, 83 and 373 ms. The first was 12 ms late throughout. A profile of such a run showed most threads busy for 15 to 30 ms at a stretch, exactly every 250 ms, with beats.
The benchmark set a late beat's successor for the present moment. So one stall of over 250 ms, as while the fleet boots, put all of a thread's 500 programs in step for the rest of the run. Real programs each have their own clock.
A beat now keeps its phase, so a stalled thread sends one beat fewer for each program. In two runs of 30 s on a noisy machine, the fleet was then 1.0 and 1.6 ms late at the p99, against 11 in one run before.

That does not explain the other two misses. One had a single wait of 107 ms with no stall noted. In the other, a fleet thread stood still twice for over 200 ms, three seconds into the hottest host's stall.
Three short runs of that stall under a profiler did not show it again, and in the one that we examined no thread's work grew during the stall. But the stores run on those threads, so it may be the product's.

Three whole runs with the fix (a6609c2f) then gave a p99.999 of 23, 13 and 16 ms, and the fleet was 0.8, 0.3 and 0.2 ms late. They are too few to show that the two unexplained misses are gone.

## The full load on real disks

The question for separate machines: do 2,000 real store processes carry 400,000 writes a second on real disks, also while hosts and a zone are destroyed? That is about a million syncs a second,
and one machine's disk does 30,000.

For that the benchmark had to run real stores. The real core on a real directory, in the fleet's own threads, would have been less work. But it would have left out the links and the store's threads, which are most of its cost,
and a large volume's merges would have been hashed three times on the fleet's thread. So each store is the product's process, and the benchmark plays its platform.

**The first answer was half a yes,** and [the second](#the-full-load-again) came later. The disks and the stores carried the full load, and nothing was lost. But no run at the full load had good waits, and the faults ran only at half of it.
All runs are of 76aff2ec, built without link-time optimization. Each fleet machine had two groups, so twelve stores shared its disk, and their links did not leave it. Six machines of 8 cores ran the cell.

| Run | Fleet machines | Gateways | What happened |
|---|---|---|---|
| A trial with two or three groups | 2 of 4 cores | 9 of 2 cores | The cores were full, and the median was 50 ms. With one group it was 7 to 15. |
| The full load, for 20 s | 167 of 8 cores | The same | All 7,996,067 writes were acked, and every volume booted again. But we had made the gateways too small: the median was 1.5 s, of which 1.2 were on their links. The stores used 321 cores, and the disks did 2.6 million writes a second. |
| The same | The same | 24 of 4 cores | The fleet took about 60 s to boot, where it had taken 17, and missed its start. |
| The full load with faults | The same | The same | The fleet took about 100 s to boot, and 162 machines missed the start. |
| Half the load with faults, for 100 s | 84 of 7 cores | 12 of 4 cores | See below. It booted within 18 s. |

[We found out later](#the-boot-storm-with-copies) why those two boots were so slow. Each was 120,000 launches, and the last of them came at about 170 a second. Some standbys deposed live owners meanwhile, which adds boots. We have no profile of the cell from then.

The last run had 20,000 programs, 1,002 stores and 200,000 writes a second. It destroyed the hottest host at 20 s, 20 hosts at 25 s, and a zone's 334 hosts at 45 s, all with their directories.
That zone's two voters and four gateways were cut off 12 s later, and their machines were destroyed.

- **All 19,999,098 writes were acked, none was lost, and every volume booted at the end** on restarted stores.
- 6,925 programs were taken over, 99% within 3.4 s and the last in 5.3. Every volume had three copies within 42 s.
- The bounds on unharmed programs were missed by far, also before any fault. [The waits](where-the-time-goes.md#with-three-copies) were mostly on the fleet's machines, whose hosts withheld 1.4 cores from the median one and 4.7 from the worst.

## Power cuts on real machines

The question for separate machines: do real stores lose nothing when their power is cut? One machine cannot show that, since a killed process keeps its page cache.

Three virtual machines ran a cell, and three others were hosts, set up as [the manual](../docs/operate/copies.md) says. Each host ran a standby for each of 24 `kv` volumes, and whichever owned one counted upwards without a pause.
A power cut dropped every write that was not synced. In two minutes:

- Each host in turn fell silent and lost its power. Two came back with empty disks, and one took a voter with it.
- All three hosts lost their power together four times. After three of those, one host's disk was also deleted.

**Every one of 171 boots showed every earlier ack, of 336,928.** No call failed, no boot was refused, and every volume ended with three copies.

But of the 51 takeovers from a silent host, 16 took 2.4 s and the rest 0.8 to 1.05. A survivor that lacked the last write had asked the dead host's store for it, and waited two seconds.
The benchmark had not shown that, since all its disks are equally quick and its links take no time. A store now asks the owner's own host last.

The same faults on af7f7e0d, which has that change, lost none of 267,881 acks in 136 boots. Its 16 takeovers from a silent host took 0.82 to 1.1 s.

## The boot storm with copies

The question for separate machines: does a storm of 120,000 launches collapse because stores repeat their reads of the head? One crowded machine made only 500 handshakes a second, so its cell was never offered enough reads.
The smallest set that can answer has the real cell of six, enough gateways not to pace it, and a dozen machines for the whole fleet on modelled disks.

**It does.** Six machines of 8 cores ran the cell, twelve of 4 the gateways, and fourteen of 8 the fleet, all on development builds. Only the fleet's build changed between the first two runs. The third had half as many threads, and so half as many boots under way at once.

| 40,000 programs, 80,000 standbys and 2,000 stores | Before, one run | After, two runs |
|---|---|---|
| All have booted, s | 40 | 8, 8 |
| Reads of the head that the cell answered | 5,184,000 | 1,018,000, 1,001,000 |
| Claims that it answered | 253,000 | 52,000, 52,000 |
| Requests that it turned away | 15,393,000 | 0, 0 |
| Claims that lost, and owners that were fenced | 131 and 7 | None |
| All boot again on restarted stores, s | Not done after 27 | 7, 8 |

The voters were over half idle throughout the slow run. The 8 s are now the cell's pace of 15,000 launches a second.

A boot costs about 22 reads, since each of six stores reads the head when it meets the volume, when it is asked for a receipt, and when it is told of the claim. Those go through the log, of which this cell did about 200,000 a second.
[Stores repeated their late reads](bugs/Z320-stores-drowned-a-slow-cell-in-reads.md), so any queue of over 200 ms fed itself. The nine small gateways of the earlier run had probably saved it by being slow: they let launches through no faster than the cell could finish them.
[Owners were deposed](bugs/Z321-a-slow-cell-deposed-live-owners.md) because their own requests were lost in that crowd.

| Option | Why |
|---|---|
| A slower pace of launches | It would hide the loop, which a zone's takeovers or a restart of all stores starts too. |
| More reads in each entry of the log | It moves the point of collapse, and does not remove it. We [did it later](#more-reads-in-each-entry), for takeovers. |
| Fewer reads for each boot | Each shows something that safety rests on. |
| **One request for each read, and a window that shrinks** | The load that stores offer then falls when the cell slows. |

For the owners we first thought of ignoring every late reading, and asking again. But a zone that is cut off from the mesh would make its stores' readings late for ever, by their number alone.
So the owner's time follows the reading's, and no reading is added. We measured the two changes only together. With the first, no request waited long enough to need the second.

### Why takeovers took 3.4 s

We had blamed the wait of two seconds for the dead host's store, which [the power cuts](#power-cuts-on-real-machines) found. That was wrong: 76aff2ec already had that fix, and the times were spread evenly from 0.8 to 3.4 s, with no second peak.
Nearly all of those takeovers were the zone's, whose bound is 10 s. They wait for the cell, since each costs about 25 reads and three claims. On the machines above, at a tenth of the writes:

| A zone is lost | Takeovers | The last, s |
|---|---|---|
| Half of the fleet, before | 6,944 | 2.1 |
| Half of the fleet, after | 6,924 | 2.7 |
| The whole fleet, after | 14,109 | 2.9 |

So the smaller window may cost a lost zone half a second. These are single runs, and the voters' hosts withheld about 11 cores in the second, against 5 in the first.

## The full load, again

The question for separate machines is still open: does the full load hold on real disks while hosts and a zone are destroyed, and while 1% of the disks stall? Half of the load needed 84 machines, so the whole needs 167.
A gateway carried 17,000 writes a second well, so 36 of them leave 24 for that rate after a zone's loss.

**It holds, but the waits miss their bounds.** These are single runs of 28bbb7c1 with the changes of 95515a78 and 348a39cd, built without link-time optimization, one after another on one cell. Six machines of 8 cores ran the cell, 36 of 4 the gateways,
and 167 of 8 the fleet, with twelve store processes and one disk each. Every run had 40,000 programs, 80,000 standbys, 2,000 stores and 400,000 writes a second.

| Run | Writes acked | Takeovers: their number, p99 and last, s | Three copies, s | p50, p99, p99.9 and longest, ms |
|---|---|---|---|---|
| `bad-disks.toml` | 36,009,287 | None | | 14, 116, 578, 1,838 |
| `host-loss.toml` | 47,997,427 | 1,221: 1.42, 1.51 | 31 | 17, 97, 578, 1,894 |
| `zone-loss.toml`, with the zone's two voters and twelve gateways | 48,002,692 | 13,333: 8.9, 9.45 | 35 | 16, 148, 840, 4,007 |
| For 70 s: 1% of the disks slow throughout, 41 hosts lost, and then a zone's hosts | 28,008,930 | 14,059: 3.9, 4.9 | 37 | 15, 3,572, 7,766, 8,398 |

The waits are those of programs whose own host was not lost. **No write failed or was lost, no live owner was fenced, and every volume booted at the end** on restarted stores.
The fleet booted in 8 to 12 s, five times. The first of those was followed by no run, because our start signal came late.

A lost host's store is frozen and its directory deleted. The zone's voters and gateways were frozen within 40 ms of its hosts, and never came back. Their kernels still took packets.

| What the runs show | How we know |
|---|---|
| The machines set the tails. | Two syncs and two round trips took 12 to 24 ms at the median, and 22 to 45 at the p99, before any load. In `bad-disks.toml`, the 117 machines whose hosts withheld under half a core had a p99 of 43 ms, and the other 50 had 326. All three copies shared one machine, so no zone could answer for a starved one. |
| A slow disk added nothing that we can see. | Of those 117, the 41 with a slow disk had a p99 of 42 ms and a p99.9 of 68. The 76 with none had 43 and 75. That noise is too large to confirm the bound of 50 ms. |
| With a zone gone, a slow disk does delay writes. | Two copies are left, and both are needed. Nineteen of the twenty machines with a slow disk had no wait over 3 s. The other had 12,000 writes a second, and their waits grew to 8.4 s until the zone returned. |
| Stores are cheap. | They used 300 cores in all, and the disks did 3 million writes a second. |
| A zone's takeovers wait for the cell's log. | With two voters gone, the cell answered 75,000 reads a second, with half of its cores idle. The takeovers asked for 654,000 reads and 68,000 claims. |

### More reads in each entry

The question for separate machines: is it the 1,024 waiters of a submission that hold a zone's takeovers to 9 s? That takes the real cell with two voters frozen, and the whole fleet on modelled disks.

A submission took 1,024 waiters, whatever they added to it. But once a dead owner's last write is in the log, a read of its volume adds nothing. Now 1,024 that add something, and 4,096 in all, share one.
Six machines of 8 cores ran the cell, 18 of 3 the gateways, and 20 of 8 the whole fleet, at half of the writes. Each run had a new cell, and lost a zone with its two voters and six gateways. Only the node's build differed, and the two took turns.

| Three runs of each | Before | After |
|---|---|---|
| The last of 13,333 takeovers, s | 6.6, 4.5, 5.9 | 3.3, 6.4, 3.0 |
| The p99 of the other programs' writes, ms | 220, 200, 143 | 232, 485, 163 |
| Cores that the voters' hosts withheld meanwhile | 4, 2, 4 | 3, 8, 2 |

**It seems to be,** though the machines' noise is as large as the gain, and the others' waits may have grown a little. The full load on real disks has not been run with this change.
These runs stopped waiting for mending three seconds after the zone's return, and one of the earlier build ended with a volume that was not yet seen to have three copies.

What is left is the number of reads. Both standbys try for each volume, each try has four stores read the head, and a store also polls while no owner beats.
One run of `host-loss.toml` at a scale of 0.01, on a crowded machine, had a takeover of 6 s that nine more did not repeat. We do not know why.

## With the zones on different machines

The question for separate machines: when a volume's three copies are on three machines, how long do writes wait while a zone is lost and 1% of the disks are slow, and how long do that zone's 13,333 takeovers take?
One machine cannot say. Its disk does 30,000 of the million syncs a second, and its cores cannot hold the cell beside 120,000 launches. Earlier runs kept a volume's copies on one machine, so no zone could answer for a starved one.

A few machines come first, to try the method and to measure what a group of six hosts costs once its links cross the network. That gives the smallest set for the full size.

### The method

| Option for the benchmark | Why |
|---|---|
| Each host's programs and store on its own machine | It is the real layout. But a volume's three instances would be in three processes, and the check of every answer needs them in one. |
| Stores that follow the plan by themselves, with no link to the run | The audit of copies needs the last ack, and a lost host must fall silent with its programs. |
| **Programs stay together, and each zone's stores run in a rack on another machine** | The checks do not change. One code path serves both layouts, since a run on one machine has its rack on a thread. |

So a program has no store on its own machine, and a store's agent is a network hop away. Both make the waits a little longer than on real hosts.

On thirteen machines, six groups cost 2.5 cores beside the programs and 1.9 on each zone's machine, with the network's tunnel. So we first took 234 machines: 48 fleet machines with seven groups each, and 144 for their stores.

**That was too few.** We had counted cores, but each machine's tunnel has one thread. It used 0.8 to 1.0 of a core on the fleet's machines, a tenth of which resent over 4,000 packets a second, and the stores' disks were 70 to 90% busy.
Release 0.7's p99 was 2.2 s before any fault. 65 of its writes took over 30 s, and so count as failed, but none was lost and every volume booted. Half of the writes, on 39ce6c5f, were little better, since 920,000 beats a second remained.
A zone's home and spare also shared a machine there, so the spare could not answer for a starved home.

So the full size needs twice the machines: 112 of 4 cores with three groups each, and 336 of 3 cores with six stores each, which gives each host of a group its own. Six of 8 cores run the cell and 36 of 3 the gateways. That makes 490 machines and 1,612 cores.

### The result

Release 0.7's product, with only the benchmark's changes, and 04350200 ran in turn on those machines, as release builds with `--breakdown`. Each run had a new cell, and each pair a new seed.
All had 40,000 programs, 80,000 standbys, 1,998 stores on real disks and 400,000 writes a second. The zone's stores, two voters and twelve gateways were frozen together. Its stores came back empty, and the rest never did.
`zone-loss.toml` was cut to 25 s, with the zone away for 15.

**No write failed or was lost, no live owner was fenced, and every volume booted at the end** on restarted stores. The fleet was 3.6 to 4.2 ms late at the p99. The host withheld 0.1 of a core from the median store machine, and 1.4 to 2.4 from the worst.

| Workload | Build | Unharmed writes: p50, p99, p99.9, p99.999 and longest, ms | Takeovers: half, 90% and the last, s | Reads and claims for each | Beats a second | Three copies, s |
|---|---|---|---|---|---|---|
| A lost zone | 0.7 | 15, 103, 176, 406, 504 | 2.1, 2.4, 2.7 | 32, 4.0 | 931,000 | 20 |
| | Now | 18, 98, 183, 354, 472 | 1.7, 2.0, 2.3 | 20, 3.9 | 719,000 | 6.0 |
| The same again | 0.7 | 18, 121, 251, 578, 742 | 2.2, 2.6, 3.0 | 33, 3.6 | 930,000 | 24 |
| | Now | 18, 104, 178, 358, 506 | 1.6, 1.9, 2.6 | 22, 3.8 | 726,000 | 6.1 |
| The zone, then slow disks | 0.7 | 17, 4,850, 7,700, 8,110, 8,110 | 2.4, 2.7, 3.2 | 33, 3.8 | 933,000 | 30 |
| | Now | 17, 101, 178, 524, 801 | 1.6, 1.9, 2.3 | 20, 3.8 | 782,000 | 7.0 |
| Slow disks, then the zone | 0.7 | 15, 3,424, 5,505, 5,749, 5,749 | 2.1, 2.5, 3.7 | 31, 4.0 | 936,000 | 24 |
| | Now | 17, 112, 181, 358, 505 | 2.0, 2.4, 3.2 | 20, 4.1 | 732,000 | 7.8 |

Reads and claims are all that the nodes served from the loss to the last takeover. So a hedged request counts twice, and the reads include those of the spares that were called. Beats are the mean of the whole run, and spares that stand in get them too.
Release 0.7 had three copies only once the zone was back. The new build's 6 to 8 s are copies in two zones, so that column does not compare the two ([Z840](bugs/Z840-the-benchmark-called-copies-in-two-zones-mended.md)). Its takeovers were far quicker than [the 9.5 s of the earlier run](#the-full-load-again), which had fewer reads in each entry and more crowded machines.

The benchmark's sockets send no TCP keepalives. Real standbys send twelve a second for each volume, so a real fleet has more idle packets than these runs had.
[The closing table](where-the-time-goes.md#after-the-work-on-lost-zones) says where the time went.
