# Where the time goes at full size

The question for separate machines: at Keyhold's whole load, with real disks and a real network, what does each phase wait for, and what gives way first as the load grows?
These runs are of b2ed2c2a's changes on top of 35fd7953, so every volume has **one copy**, except in [the last section](#with-three-copies).

## The method

Thirty virtual machines had 8 AMD EPYC cores each. Six ran one cell, as five voters and a spare. Each of the other 24 ran a 24th of `keyhold.toml`, which is 83 hosts and
1,667 programs, and 16 of them also ran a gateway. That is the whole fleet of 40,000 programs and 400,000 writes a second, but **83 hosts share each real disk**.
The network is a tunnel in user space, with round trips of about 2 ms.

Each run had `--breakdown`, a warm-up of 3 s and 15 s of measured time. Every machine read its `/proc/stat`, `/proc/diskstats` and its processes' times twice a second.
All 13 runs are on this page. None failed a write, broke a promise or left a volume unbootable.

## The table

A row gives the figure that half of the 24 machines were within, the one that 90% were within, and the last machine's. Where a row has two runs, a slash parts them.

| Phase | The limit | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|---|
| 40,000 first boots, real disks, s | 1.3 | 2.5 / 2.4 | 2.5 / 2.4 | 2.5 / 4.4 | In the second run, the starved machine |
| A write's median, real disks, ms | 3.9 / 4.1 | 14 / 13 | 20 / 19 | 1,253 / 950 | The starved machine |
| Its slowest 1%, ms | 6.3 / 7.9 | 38 / 39 | 62 / 50 | 4,096 / 2,114 | The starved machine |
| A write's median, modelled disks, ms | 3.7 | 6.6 | 8.3 | 91 | The starved machine |
| Its slowest 1%, ms | 5.7 | 9.3 | 13 | 371 | The starved machine |
| Its slowest 1% while 1% of the modelled disks take 200 to 500 ms, ms | 5.6 | 13 | 541 | 651 | A fault: 98% of those waits were for the host's disk |
| 13,333 boots beside the load, modelled disks, s, three runs | 0.44 | 0.83 to 0.85 | 0.84 to 0.86 | 0.84 to 1.07 | All waited for the cell's pace |
| All 40,000 boot again on their real disks, and are checked, s | 1.3 | 3.2 / 3.2 | 3.5 / 3.4 | 9.8 / 8.6 | The starved machine |

**The limits.** A write's is the run's own baseline: two syncs and two round trips, measured on the idle machines. A boot's is the cell's 18 handshake threads at 0.6 ms a handshake, which is 30,000 a second.

**The starved machine** was the same one each time. Its hypervisor withheld 64 to 71% of its cores, and it also had 1.5 times the median machine's writes. It was well again in the later runs.

## What the machines did, up to the 90%

The share of each machine's cores, for the median machine. "Sending" is the tunnel's process and the kernel's interrupts. The sending that other processes do in the kernel counts as computing.

| | Computing | Sending | Idle, with a disk request open | Idle otherwise | The disk was busy |
|---|---|---|---|---|---|
| Fleet, first boots | 26% | 13% | 0% | 61% | 0% |
| Voters, first boots | 39% | 11% | 1% | 48% | 7% |
| Fleet, writes on real disks | 46% | 17% | 23% | 10% | 98%, with 44,000 writes a second |
| Fleet, writes on modelled disks | 25% | 11% | 0% | 64% | 3% |
| Voters, writes | 22% | 11% | 8% | 58% | 32% |

What a write waited for, in mean ms over the 22 quickest machines:

| | All, real disks | Slowest 1%, real | All, modelled | Slowest 1%, modelled |
|---|---|---|---|---|
| The fleet's own thread | 0.2 | 0.3 | 0.1 | 0.2 |
| The host's sync and the SDK | 2.1 | 4.9 | 0.4 | 0.7 |
| An agent's hedge | 0.1 | 4.1 | 0.0 | 0.0 |
| To the gateway and back | 4.5 | 16.1 | 1.3 | 2.3 |
| To the coordinator and back | 5.0 | 13.3 | 2.1 | 3.5 |
| In the coordinator | 0.2 | 0.2 | 0.2 | 0.5 |
| To the voters and back | 1.7 | 1.8 | 1.7 | 2.1 |
| The last needed sync | 1.1 | 1.1 | 1.1 | 1.2 |

## Past the full load

| Writes a second | Programs | The median machine's p50 and p99, ms | Voters' idle time |
|---|---|---|---|
| 400,000 | Modelled disks | 6.6, 9.3 | 57% |
| 800,000 | Modelled disks | 8.0, 13 | 56% |
| 1,600,000 | Bare sessions | 8.7, 15 | 53% |
| 3,200,000 | Bare sessions | 31, 130 | 39% |

At eight times the load, 87 of the slowest 1%'s 143 ms were between agents and gateways. A gateway has one thread, and each used 0.9 of a core. The cell's own three stages had grown from 3 ms to 16.

## What follows

- **The tail is the hosts'.** In every run at Keyhold's load that had a long tail, the cell's stages stayed at 3 ms. One slow disk or one starved host sets the fleet's p99. Copies answer the first. Nothing answers the second yet, since a host that is only slow still beats and so keeps its volumes.
- **The median is within twice the limit on modelled disks**, and 3.3 times it on real ones. It mostly waits, for three round trips where the limit has two. The third is the gateway's.
- **Real disks cost the links more than they cost the syncs.** The 64 syncing threads probably kept each machine's gateway and tunnel from their cores. A real host has one 83rd of that load, so give gateways machines of their own in the next run.
- **Boots wait for the pace**, with half of every machine idle. [A quicker pace costs running programs too much](boot-storms.md#one-pace).

## With three copies

This is one run of 76aff2ec, at half of Keyhold's load, with a real store process for each of 1,002 hosts. [Its 84 fleet machines](copies-at-scale.md#the-full-load-on-real-disks) had 7 cores, one disk and twelve stores each.
It lasted 100 s, and lost hosts and a zone. The table has the mean ms of the writes of programs whose own host was never lost, grouped by their wait.

| A write waited for | The quicker half | The next 40% | The next 9% | The slowest 1% |
|---|---|---|---|---|
| The fleet's own thread | 0.3 | 3.2 | 39 | 391 |
| Two stores' receipts, the SDK, and the volume's write before it | 1.8 | 13.2 | 125 | 530 |
| An agent's hedge | 0.0 | 0.1 | 1.0 | 1.6 |
| To the gateway and back, and the gateway | 4.3 | 12.5 | 58 | 205 |
| To the coordinator and back | 3.5 | 5.8 | 6.4 | 5.1 |
| In the coordinator | 0.4 | 0.9 | 1.3 | 0.4 |
| To the voters and back | 2.0 | 2.6 | 3.9 | 2.2 |
| The last needed sync | 1.1 | 2.1 | 2.5 | 1.3 |
| **All** | 13.3 | 40 | 237 | 1,136 |

The baseline of two syncs and two round trips was 12.6 ms on these machines. The way to the gateway includes the fleet's thread reading the answer.

| In the 20 s before the first fault | Half of the machines | 90% | The last |
|---|---|---|---|
| A write's median, ms | 16 | 65 | 643 |
| Its p99, ms | 43 | 422 | 1,679 |
| Cores that twelve stores used | 2.0 | 2.3 | 2.8 |
| Cores that the programs and their agents used | 0.9 | 1.0 | 1.2 |
| Cores that the machine's host withheld | 1.4 | 3.5 | 4.7 |
| The disk's writes a second | 15,000 | 19,000 | 24,000 |
| The mean time of one, ms | 0.3 | 1.1 | 5.1 |

- **The stores add little to a usual write.** They are 1.8 of its 13 ms, and the three round trips are 10.
- **The tail is again the hosts'.** The cell's stages stay under 15 ms in every column. All three of a volume's copies shared one machine here, so no other zone could answer for a starved one, as it would on real hosts.
- **A store needs a sixth of a core** on such machines, for 200 writes a second of its own host's programs and the copies of others.

## Release 0.7 with three copies, before the work on lost zones

This table was put together from earlier runs, before choosing what to speed up. The main job is Keyhold with three copies, through the loss of a zone.

| Mark | Whose runs | How |
|---|---|---|
| A | The developers of 0.7, [at full size](copies-at-scale.md#the-full-load-again) | 209 machines and real stores, once for each workload |
| B | The same, [at half size](#with-three-copies) | 84 fleet machines and real stores, once |
| C | The same, [with more reads in each entry](copies-at-scale.md#more-reads-in-each-entry), as released | 44 machines, modelled disks and half of the writes, three runs |
| D | The review of 0.7's speed | One crowded machine, at 1 to 3% of the load |

| Phase | The limit | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|---|
| 120,000 launches, s (A) | 4.0 | Not kept | Not kept | 8 to 12 | All waited for the cell's pace of 15,000 a second. |
| A calm write's median, by machine, ms (B) | 12.6 | 16 | 65 | 643 | Its host withheld 4.7 of its 7 cores. |
| Its slowest 1%, ms (B) | 22 to 45 (A) | 43 | 422 | 1,679 | The same |
| A zone's 13,333 takeovers, s (A) | 0.8 | Not kept | 8.9 at 99% | 9.45 | They waited for the cell's log, with 654,000 reads and 68,000 claims. |
| The same (C) | 0.8 | Not kept | Not kept | 3.3, 6.4, 3.0 | The same |
| Three copies again, s (A) | Not counted | Not kept | Not kept | 35 | Spares are called only after 30 s. |
| All boot again on restarted stores, s (modelled disks) | 1.3 | Not kept | Not kept | 7, 8 | Not traced |

| A single write, ms | The limit | Typical | Slowest 1% | Longest | Why |
|---|---|---|---|---|---|
| 1% of the disks are slow (A) | 12 to 24 | 14 | 116 | 1,838 | Starved machines, each with all three copies |
| A zone is lost (A) | 12 to 24 | 16 | 148 | 4,007 | Not traced |
| Both (A) | 12 to 24 | 15 | 3,572 | 8,398 | A write needs both remaining homes, and one was slow under a hot volume. |
| Both, with 5% of modelled disks slow (D) | About 3 | Not kept | 1,200 to 1,300 at 99.9% | 1,416, 1,722 | The same |

**The limits.** A write's is two syncs and two round trips on the idle machines. A boot's is the cell's 30,000 handshakes a second. A takeover's is the quickest seen [from one silent host](copies-at-scale.md#power-cuts-on-real-machines), nearly all of which is the silence that a standby must wait out.

**What the machines did** (B, the median machine of 7 cores): stores computed on 29% of the cores and programs on 13%, and the host withheld 20%. The disk did 15,000 writes a second.
A store's 756 CPU-µs for a write (D) were 194 of waking and packets, 287 of syncs, 45 of opening files and 230 of the rest. A bare loop of the same packets and syncs takes 252 to 268.

**What is missing.** No run had the zones on different machines, or the released build on real disks at full size. None kept when half and 90% of the machines had finished the boots and takeovers, or the machines' shares of sending and idling with copies. Heartbeats were not counted.

## After the work on lost zones

These are [eight runs on 490 machines](copies-at-scale.md#the-result), with the zones apart. They also fill the gaps in the table above. The main job is `zone-loss-then-slow-disks.toml` at full size, and each cell has release 0.7 and then 04350200.
The columns are over the 112 fleet machines.

| Phase | The limit | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|---|
| 120,000 launches, s | 4.0 | 7.4 / 7.4 | 7.4 / 7.5 | 7.4 / 7.5 | All waited for the cell's pace. |
| 13,333 takeovers, s | 0.8 | 2.8 / 2.0 | 2.9 / 2.0 | 3.2 / 2.3 | They waited for the cell, which served up to 183,000 / 148,000 reads a second. The last one's own delay was not traced. |
| Three copies again, in any zones, s | Not counted | 28 / 4.3 | 28 / 4.8 | 30 / 7.0 | Release 0.7 waited for the zone. The rest was not traced. |
| All boot again on restarted stores, and are checked, s | 1.3 | 3.2 / 3.2 | 3.4 / 3.3 | 3.6 / 3.4 | All waited for the cell's pace. |
| An unharmed write's median, ms | 8.6 | 16 / 16 | 28 / 21 | 815 / 36 | In 0.7, a slow disk |
| Its slowest 1%, ms | 15 | 119 / 86 | 1,163 / 119 | 7,897 / 240 | The same |

The limits are counted as above. A write's is that of these machines.

| Unharmed writes, ms | Typical | Slowest 1% | Slowest 0.1% | Longest |
|---|---|---|---|---|
| The first second, with no fault | 13 / 13 | 57 / 31 | 95 / 61 | 217 / 110 |
| The 5 s after the loss | 31 / 26 | 217 / 121 | 326 / 177 | 508 / 639 |
| The zone is down, and 1% of the disks are slow | 16 / 15 | 5,702 / 75 | 7,864 / 151 | 8,126 / 287 |
| The zone returns empty | 21 / 22 | 836 / 125 | 1,516 / 225 | 1,647 / 803 |

This is the share of the median machine's cores in 04350200, counted as in the first section. The takeovers' rows are from a run with no slow disks.

| | Computing | Sending | Idle, with a disk request open | Idle otherwise | Withheld | The disk was busy |
|---|---|---|---|---|---|---|
| Stores, calm | 27% | 17% | 10% | 37% | 3% | 50% |
| Stores, takeovers | 30% | 20% | 7% | 33% | 3% | 50% |
| Stores, the zone down | 40% | 23% | 7% | 17% | 3% | 70% |
| Programs, calm | 20% | 20% | 0% | 45% | 5% | 0% |
| Voters, calm | 14% | 11% | 2% | 56% | 5% | 40% |
| Voters, takeovers | 15% | 10% | 1% | 62% | 4% | 20% |

The rows do not add up to 100%, since the kernel's counts leave some time out. Of a mean write's 23 ms, 11 were the stores' receipts and the SDK, 8 the two links to the cell, and 5 the cell. Of the slowest 1%'s 131 ms, 95 were the first of those.

### What stands in the way

| Target | Result at full size | What stands in the way, and how we know |
|---|---|---|
| 99.999% of unharmed writes within 50 ms, and none over 200 | **Missed:** 524 and 358 ms, and at most 801 and 505 | It is no longer the slow disks. The median machine with one had a p99.9 of 144 and 166 ms, against 127 and 141 without, where 0.7 had 1,319 and 1,384. These machines miss the bound with no fault, at a p99.9 of 60 to 88 ms. Then come two storms: the p99 is 140 to 200 ms in the worst second of the takeovers, and 170 to 200 in the second of the zone's return. |
| The last takeover within 3 s | Met in three runs of four: 2.3, 2.3, 2.6 and **3.2** | The 3.2 had slow disks at the moment of the loss. The voters were over half idle, so takeovers wait for the cell's log and not for its cores. |
| At most 8 reads for each | **Missed:** 20 to 22, from 31 to 33 | Every busy volume calls two spares at the same moment, and each reads the head. The cell also served 3.8 to 4.1 claims for each takeover though none lost, so many requests are repeats or hedges. [On one machine](takeovers.md#what-it-gains), with idle owners, a takeover has 8.5 and 1.2. |
| Half the heartbeats | **Missed** over these runs: 77 to 84% | A spare that stands in needs beats, and the zone was down for most of each run. |
| 500 CPU-µs of the stores for a write | **Missed, and worse:** 670, 690, 700 and 710, against 620, 620, 620 and 640 | Before the zone's loss, the 90th-percentile store machine did 14,000 disk writes a second against 10,000, and its packets rose too. So spares are probably called on machines that are only noisy. We did not count the calls. |

While a zone is down, the stores now use 270 cores where they used 175, and each disk does 17,000 writes a second where it did 8,500. That is the price of four copies in two zones.

When a zone returns, 40,000 standbys start at once, and its stores fetch 40,000 copies. That second is as bad in 0.7. Six stores shared three cores here, so a real host should feel less of it. We have not separated the standbys' share from the fetches'.

### On one machine

3678cbf5 and c49bcd21 ran in turn on a machine that ran nothing else, with modelled disks and a new seed for each pair. The workloads were cut to 8 to 14 s, and all but the first ran at a scale of 0.25. No write failed or was lost.
The host withheld 25, 26 and 1 s from 0.7's three sets, and at most 1.6 s from the others, so only the third pair is even. The fleet was at most 1.5 ms late.

| Workload | p99, ms: 0.7 | Now | p99.999: 0.7 | Now | The fleet's CPU-µs a write: 0.7 | Now |
|---|---|---|---|---|---|---|
| `keyhold.toml` | 12, 6.7, 6.0 | 5.8, 6.5, 5.7 | 26, 15, 12 | 13, **43**, 15 | 36, 36, 35 | 35, 36, 34 |
| `three-copies.toml` | 4.8, 4.6, 3.9 | 4.0, 3.9, 3.9 | 11, 12, 10 | 9.2, 9.0, 6.7 | 126, 126, 117 | 129, 127, 127 |
| `host-loss.toml`, unharmed | 4.8, 4.7, 4.0 | 4.2, 4.2, 4.1 | 9.3, 10, 8.3 | 13, 9.9, 10 | 126, 126, 119 | 128, 128, 128 |
| `zone-loss.toml`, unharmed | 12, 23, 11 | 9.6, 8.3, 7.9 | 31, 56, 43 | 28, 23, 20 | 125, 128, 125 | 149, 148, 151 |

The waits are no worse, but for one run of `keyhold.toml` that followed a whole bad day, and was not traced. Programs and modelled stores use 8% more CPU in the even pair, and a fifth more with a zone lost. A calm volume sends 12 beats a second, which is half of 0.7's.

The whole of `bad-disks.toml` ran only on the new build. Its p99.999 was 26, **90** and 27 ms, so one quiet run **missed** the bound. Its two worst seconds came at 82 s, while only the usual 1% of disks were slow and with no stall of the machine noted. That was not traced.

### A zone's whole loss and return

These are three runs of 9f75f95b, the first since [the audit counts zones](bugs/Z840-the-benchmark-called-copies-in-two-zones-mended.md). They are `zone-loss.toml` at a quarter, cut to 65 s, so the zone returns empty and is mended. Disks were modelled, and release 0.7 was not run beside them.

| Seed | Unharmed p99.9, ms | p99.999 | Longest | Every zone has its copies, s | `fleet_late_p99_ms` | The host withheld, s |
|---|---|---|---|---|---|---|
| 5911 | 34 | 70 | 76 | 57 | 3.1 | 58 |
| 6809 | 26 | 65 | 75 | 57 | 1.4 | 13 |
| 18914 | 32 | 77 | 91 | 56 | 1.3 | 6 |

Runs that were cut to 14 s had a p99.999 of 20 to 28 ms, so the short runs flatter. We did not trace these waits. Release 0.7's whole runs had 48 to 157 ms.
