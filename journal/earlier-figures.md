# Figures of earlier builds

The last sections are of releases 0.5 and 0.6. The others were measured on releases 0.2 and 0.3, and on early builds of 0.5, which is "this release" below. [The manual](../docs/understand/performance.md) has today's figures,
and [the scorecards](scorecards.md) say which targets were met.

## On separate machines

Sets of virtual machines differ a great deal. The same release at Keyhold's load had a p99 of 8 ms on one set, and of 12
to 18 ms on another. The first figures below are release 0.3's, on a set where it had 9 to 10 ms. [The higher rates](#higher-rates) end with release
0.2's figures on a faster set, which have not been repeated.

### Keyhold's load, through faults of links

Five 8-core machines ran a new cell, with no old records. Sixteen more each ran a part of the fleet and a gateway. The hosts' disks were
[modelled](../lab/bench/README.md#method). These are three runs of 8 s at 400,000 writes a second. The machines' network is a tunnel in user space, which makes the hop to a gateway dear.

| A host's gateway is | p50, ms | p99, ms | Nodes' cores | Gateways' cores |
|---|---|---|---|---|
| On its own machine | 6.1 to 6.6 | 12.2, 10.7, 9.4 | 3.4 to 3.9 | 5.0 to 5.2 |
| On another machine | 11.6 | 20.6, 25.1, 22.9 | 3.7 to 3.9 | 3.7 to 3.8 |

With gateways on their hosts' machines, each fault below struck three times within a run at that load, for 2 to 4 s, while 200 programs booted. No call failed, no promise was
broken, and the longest boot took 467 ms. Between faults the p99 was 10.2 to 10.8 ms, and the longest wait 43 ms. Each p99 is over the whole fault.

| Fault | p99, times the steady one | Longest wait, ms |
|---|---|---|
| The link between the leader and a follower is cut | 1.02, 0.99, 0.95 | 25, 20, 19 |
| Two of the three zones are cut from each other | 1.06, 0.91, 0.96 | 20, 15, 15 |
| The leader is cut off, one way or both (nine times) | 0.93 to 1.06 | 27 to 36 |
| A follower is, likewise | 0.92 to 1.23 | 27 to 48 |
| The leader is cut off for 300 ms in every 600 | 1.04, 1.04, 0.94 | 41, 33, 33 |
| A follower is, likewise | 1.11, 0.98, 0.99 | 31, 31, 27 |
| The leader, or a follower, is throttled to 20 Mbit/s (six times) | 0.97 to 1.11 | 30 to 38 |
| The leader's delay grows to 200 ms (four times), or a follower's (once) | 0.98 to 1.18 | 23 to 28 |
| A gateway is frozen for 300 ms in every 600 | 0.94, 1.04, 1.23 | 28, 31, 38 |
| The leader and a follower are cut off together | 1.33, 1.02, 1.11 | 38, 40, 34 |
| They are so for 300 ms in every 600 | 1.15, 2.26, 1.24 | 52, 55, 60 |
| With 10 ms between zones, a zone's two nodes freeze | 1.56, 1.71, 1.56 | 96, 77, 88 |

With those far zones and no fault, the p99 was 20 ms and the longest wait 34. [The journal](scorecards.md#poor-links-on-separate-machines) has further strikes, some of them worse.

In three other runs every node was killed, under 40,000 programs with real disks that made 40,000 writes a second.
[`recover apply`](../docs/operate/recovery.md) took 0.4 s with the root key at hand, and the writes were back at their full rate within 3 s of its start.

### Boot storms and floods

Five 8-core machines ran the cell at Keyhold's load, and sixteen more ran the fleet, its gateways and the flooders. No call or boot failed.
The steady p99 was 10.2, 12.4 and about 10 ms in three runs, the second with `--breakdown`.

| Trouble | Worst second's p99, ms | Longest wait, ms |
|---|---|---|
| 15,000 programs boot at once, which takes 3.8 s | 16, 17, 12 | 38, 31, 26 |
| They do so while two nodes are frozen | 32, 18, 14 | 50, 33, 26 |
| Those nodes wake | 16, 12, 11 | 27, 22, 18 |
| One host floods with valid boots, or with alarms | 10, 16, 10 | 22, 31, 21 |
| Twenty hosts flood with junk | 18, 16, 15 | 47, 33, 34 |
| Twenty hosts flood with valid boots | 22, 23, 17 | 92, 82, 38 |
| Three hosts flood in those three ways, and the leader freezes | 15, 16, 14 | 41, 59, 41 |

When 120,000 boots were offered in 2 s, they took 7.2, 8.7 and 8.5 s. That storm is too large to be paced, so the others' p99 reached 159 to 254 ms.

### Ten million records

Five 8-core machines ran a cell with 9,600,000 dormant records, and sixteen more ran the load. Each row of the table is one run of [`tenfold.toml`](../workloads/tenfold.toml), scaled and cut to between 15
and 24 s, with `--host-disk none` and no gateways. One cell does not carry the full load.

| Writes a second | Programs | p50, ms | p99, ms | Longest wait, ms |
|---|---|---|---|---|
| 800,000, while a node loses power and rejoins | 80,000 | 9.1 | 22 | 52 |
| 1,600,000 | 160,000 | 16 | 41 | 90 |
| 4,000,000 | 400,000 | 311 | 1,045 | 0.5% of the writes timed out |

Under Keyhold's load, a node that kept its disk voted 2.5 to 3.2 s after its restart in four runs, on a link of 50 MB a second. In a fifth it took 7.3 s, since it had died
just after the cell was filled, and its last checkpoint lacked 650,000 records. Writes waited [up to 200 ms](dormant-records.md#on-separate-machines) during these rejoins.
With release 0.2, or with no disk, a node fetches every record. That took 4 s on a link of 310 to 390 MB a second, and 18 to 23 s on one of 50.

### Higher rates

Five 8-core machines ran a new cell, and sixteen more ran [`tenfold.toml`](../workloads/tenfold.toml), scaled down, with `--host-disk none --threads 2` and no gateways. Each run lasted 8 s.

| Writes a second | p99, ms | The nodes' cores |
|---|---|---|
| 800,000, with release 0.2 | 9.7, 10.9, 11.2 | 6.1 |
| 1,500,000 | 12.7, 12.3, 12.9 | 7.1 |
| 2,000,000 | 15.6 | 8.3 |

That network was slow to pass packets, so waits grew with the number of relays that sent to a node.

The rest of this section is release 0.2, in new cells, with each gateway on its hosts' machine. No write failed on a machine that kept its power, no promise
was broken, and every volume booted again. The machines are virtual, with 8 AMD EPYC cores each. Five run the cell, in three zones. Twenty more each run one part of
[the benchmark](../docs/operate/benchmark.md) and one gateway, or two gateways from 2,000,000 writes a second. A sync takes about 0.25 ms.
The network is a tunnel in user space that uses the machines' own cores, and a round trip takes 0.7 to 1.5 ms. Speeds vary
between machines by up to a factor of two, so confirm these figures on your own.

The cell was set up with [the operator's commands](../docs/operate/operations.md) and runs `tallyguard-node`. The fleet is [Keyhold's](../docs/understand/concepts.md#keyhold). Steady loads were
measured for 5 to 8 s, and percentiles are over all machines' writes. Lists give each run in order, and a lone figure is from one run.

```sh
tallyguard bench keyhold.toml --mesh mesh --signing-key signing.key --platform-root platform-root.key --run first \
  --part 3/20 --start-at "$START" --threads 4 --host-disk real --dir /data --results part-3.json
tallyguard bench merge part-*.json
```

From 2,000,000 writes a second, each part had six threads.

### Steady load

| Writes a second | Host disks | p50, ms | p99, ms | CPU-µs a write, gateways included |
|---|---|---|---|---|
| 400,000 | Real | 4.8, 4.4, 4.7 | 10.6, 6.5, 6.5 | 22.6, 21.4, 22.3 |
| 400,000, with 10 ms between zones | Modelled | 13.5, 13.6, 13.6 | 16.5, 16.4, 17.0 | |
| 2,000,000 | Modelled | 5.7, 5.6, 5.7 | 8.6, 8.0, 8.7 | 10.1, 9.9, 10.1 |
| 2,000,000, from 200,000 programs on 10,000 hosts | Modelled | 6.1 | 10.8 | 12.4 |
| 4,000,000 in two cells; each machine's hosts use one cell | Modelled | 5.8, 5.7, 5.5 | 9.0, 9.1, 8.3 | 10.4, 10.2, 10.2 |
| 3,600,000, likewise | Modelled | 5.5 | 8.6 | 11.0 |
| 4,000,000 in two cells; every host uses both | Modelled | 7.2 | 12.0 | 11.2 |

Two cells had twice the machines, hosts and programs. At 2,000,000 writes a second each node's machine is about 2.8 cores
busy, and its busiest thread uses 0.6 of a core. Writes that wait together on one volume share an advance, so the
hottest volumes send fewer requests than they make writes.

On the same five machines, [etcd 3.5.16](../peers/etcd/README.md) with up to 128 writes in a transaction kept its p99 under
10 ms at 35,000 writes a second (9.0 ms). It did not at 25,000, 50,000 or 70,000 (12.4, 16.8 and 20.5 ms), in one run of
3 s each. So the cell's rate is between 40 and 57 times etcd's.

### Faults at 400,000 writes a second

Host disks were real, except in the last two rows. A power cut drops unsynced writes and closes no connection. In the
second, third and fourth rows every 101st volume's history was also checked.

| Fault | Longest wait | Worst second's p99 | Steady p99 |
|---|---|---|---|
| The Raft leader freezes, and later a gateway | 23 ms | 7.2 ms | 6.8 ms |
| In turn: a node is cut off, has its disk capped, and hears nothing; a gateway is cut off and loses power; a node loses power | 28 ms | 9.7 ms | 7.5 ms |
| A zone loses power and returns, with two nodes and 15,400 programs. The figures are for the other zones. | 25 ms | 11.2 ms | 7.5 ms |
| Every node and host loses power | No write is served until a recovery | | |
| Twenty hosts flood the mesh | 18 ms | 6.4 ms | 5.6 ms |
| A node's host stops it for two thirds of the time | 21 ms | 8.3 ms | 5.6 ms |

- In the second row the five longest waits were all spent in the host's own sync.
- After the full power cut and a recovery, all 40,000 programs booted with every acked write.

### Overload

The cell was offered 4,000,000 writes a second for 4 s, with 2,000,000 before and after. It acked them all, partly because
more writes then share an advance. Each second's p99 was 36 to 142 ms, and was back at 8.4 ms one second after the end.
Relays hedged about 4% of the writes, and the largest node took 167 MiB. This has not been measured since relays got
[their windows](../crates/host/relay/src/design.md#overload).

## On one machine

These figures are from release 0.2. One 32-core AMD EPYC virtual machine can run five nodes, their gateways and all of Keyhold's programs, but it is then
short of CPU time. The slowest writes wait mostly for a gateway to get a core, so give gateways and nodes cores of their
own. No write failed in these runs, no promise was broken, and every volume booted again.

```sh
taskset -c 0-30 target/release/tallyguard bench workloads/keyhold.toml --mesh-cores 12 --gateways 8 --results out.json
```

The nodes really sync, and the hosts' disks are modelled. Two syncs and two round trips took 0.6 to 0.8 ms. Steady loads
were measured for 3 to 6 s, and the fault workloads were cut to between a quarter and a half of their length. Ranges are
over three runs. Half load is one run, with `--scale 0.5 --gateways 6`.

| Workload | p99, ms | Longest wait, ms | Half load: p99; longest |
|---|---|---|---|
| `keyhold` | 15 to 31 | 39 to 64 | 4.3; 8 |
| `one-node` | 21 to 86 | 57 to 170 | 6; 38 |
| `two-nodes` | 22 to 111 | 46 to 211 | 9; 45 |
| `gateways` | 32 to 42 | 134 to 278 | 11; 77 |
| `restart` | 26 to 40 | 65 to 85 | 15; 60 |
| `zone-outage` | 195 to 258 | 698 to 890 | |

At full load a write costs 23 to 25 CPU-µs, gateways included, the largest node takes 81 MiB, and a restarted node votes
within 0.31 s. An idle cell uses 0.27 of a core. A single volume takes 50,000 writes a second with a p99 of 2.7 ms.

### Against release 0.4

The two releases ran in turn, three times, on a machine of that kind. No call failed. The host withheld 1 to 10 s of CPU time from each run, but 69 s
from this release's last. [The journal](one-batching-rule.md) has the trials, and [those on limited disks](node-log.md#a-whole-cell-on-limited-disks).

| `keyhold.toml`, writes a second | Release | p50, ms | p99, ms | CPU-µs a write | `fleet_late_p99_ms` |
|---|---|---|---|---|---|
| 100,000 | 0.4 | 3.6, 3.5, 3.6 | 5.5, 5.8, 5.7 | 41, 39, 41 | 0.2 |
| | This | 2.7, 2.4, 2.8 | 4.4, 4.1, 4.6 | 42, 39, 42 | 0.2 |
| 400,000 | 0.4 | 5.4, 5.5, 6.7 | 42, 25, 51 | 23, 24, 24 | 8.2, 2.5, 7.6 |
| | This | 4.9, 4.0, 6.6 | 13, 7.5, 21 | 24, 24, 23 | 0.9, 0.3, 1.5 |
| 2,000,000, with `--host-disk none` | 0.4 | 6.2, 9.2, 9.1 | 12, 30, 18 | 4.7, 5.1, 4.9 | 0.6, 2.9, 1.9 |
| | This | 5.5, 5.9, 39 | 14, 35, 287 | 5.3, 5.4, 5.0 | 0.7, 1.0, 141 |

At 400,000, much of the gain in the p99 is the benchmark's own, whose fleet is now less late.

One Rust program's lone put takes 1.11 ms, where it took 1.33, and a get 0.37 ms, where it took 0.43. These are from `scripts/bench-bindings --only lone`.

### Moving volumes between cells

`TMPDIR=/dev/shm cargo bench -p tallyguard --bench many_cells` runs 400,000 programs at 10,000 writes a second, on ten cells and an empty eleventh.
These are three runs on 32 AMD EPYC cores. No write failed. The first run's host withheld 294 s of CPU time, and the others' under 9 s.

| Command | Volumes | Moved a second | p99 of the volumes that stay, against just before | Slowest write of a moved volume |
|---|---|---|---|---|
| `cell rebalance` | 36,363 | 6,900, 7,400, 7,300 | 0.99, 1.69, 1.36 times | 26 ms |
| `cell drain` | 36,364 | 7,000, 7,800, 7,400 | 1.67, 1.38, 1.17 times | 46 ms |
| `cell retire` | 40,000 | 6,500, 7,100, 6,900 | 2.76, 1.83, 1.75 times | 68 ms |

## Through each interface

`scripts/bench-bindings` runs a Rust, a C and a Python program as enclaves on a `dev` mesh of five nodes, with real syncs on one disk.
The things that are compared take turns in short bursts, and each figure is a median. Plain SQLite is a file on the same disk, with its rollback journal and `synchronous=FULL`.
It is version 3.55 for Rust and 3.40 for C and Python. Sealed databases always use 3.55.

The figures are release 0.3's unless they say otherwise, from one run on an otherwise idle 32-core AMD EPYC virtual machine, where a small put took 1.1 ms and a get 0.4 ms.

### Keys and values

Times are multiples of Rust's blocking call.

| Value | Put from C | Put from Python | Get from C | Get from Python |
|---|---|---|---|---|
| 16 bytes | 0.99 | 1.00 | 1.04 | 1.05 |
| 4 KiB | 1.01 | 1.01 | 1.02 | 1.00 |
| 1 MiB | 1.04 | 1.02 | 1.15 | 1.39 |

A large value is copied once more on its way to C, and twice more to Python.

### Many callers

Each of 64 callers reads a value and writes it back changed, again and again, on its own thread or all in one event loop. One caller makes 600 to 950 such transactions a second in any language.
These are medians of three alternating bursts of 0.5 s. In brackets is the p99, as a multiple of one caller's median.

| Interface | One value of 16 bytes | 20,000 of 16 bytes | 20,000 of 1.5 kB | 5,000 of 8 kB | 1,000 of 50 kB |
|---|---|---|---|---|---|
| Rust's threads, a second | 41,200 (2) | 35,800 (2) | 28,800 (4) | 15,400 (8) | 4,400 (35) |
| Rust's loop, a second | 42,900 (2) | 40,900 (2) | 35,600 (4) | 19,700 (6) | 5,000 (19) |
| C's threads, times Rust's | 0.99 (2) | 1.02 (2) | 0.95 (6) | 0.94 (9) | 1.09 (21) |
| C's queue, times Rust's loop | 1.03 (2) | 1.00 (2) | 0.95 (4) | 0.97 (6) | 1.02 (22) |
| Python's threads, times one caller | 35 (5) | 35 (5) | 26 (6) | 18 (7) | 7 (26) |
| `asyncio`, times one caller | 44 (3) | 52 (2) | 36 (4) | 26 (6) | 8 (18) |

In the last column the disk limits every language. Behind 64 HTTP clients on one key, Python serves about 32,000 a second from `asyncio`, and 4,300 from `ThreadingHTTPServer`, whose threads contend for the GIL.

### The limiter over HTTPS

`cargo bench --bench https_limiter -- 3` keeps 64 connections busy on that machine, with 20,000 accounts. It compares
the limiter with the same server keeping its accounts in plain memory. These are the ranges of three runs of this release.

| Guesses | A second, with no volume | A second | Ratio | p99, ms |
|---|---|---|---|---|
| Wrong, spread evenly | 39,500 to 44,000 | 18,200 to 20,400 | 0.41 to 0.48 | 5.2 to 5.9 |
| Wrong, all at one account | 39,600 to 42,300 | 12,900 to 15,300 | 0.33 to 0.38 | 6.8 to 7.6 |
| 90% right, which takes two writes | 38,200 to 40,600 | 13,100 to 13,200 | 0.32 to 0.34 | 6.8 to 6.9 |

The server has one thread, which bounds the first column. The wait for a write bounds the second.

### SQLite

`scripts/bench-bindings --only targets` prints these. They are release 0.5's medians of three runs on a 32-core AMD EPYC virtual machine, with the worst run in brackets.
The host withheld 0.1, 1.5 and 26 s of CPU from those runs, and a put took 1.1 to 3.2 ms.

| | Rust | C | Python |
|---|---|---|---|
| One write, times a put | 1.04 (1.06) | 1.07 (1.08) | 1.06 (1.07) |
| A query of one row, times a get | 1.07 (1.08) | 1.08 (1.09) | 1.03 (1.04) |
| 10,000 rows by `executemany`, times a plain file | 1.33 (1.61) | 0.83 (0.93) | 0.65 (0.74) |
| By `stage` | 1.31 (1.34) | 1.10 (1.13) | 0.71 (0.73) |
| In a closure | 1.39 (1.42) | 1.14 (1.15) | 0.87 (0.88) |
| 64 connections' lone writes a second, times one connection's | 15.7 (15.2) | 16.2 (15.8) | 11.9 (11.3) |
| Their closures, likewise | 15.1 (14.0) | 15.1 (14.3) | 7.0 (6.4) |

Each of the 64 connections adds one to any of 20,000 small rows, again and again. Loading `greenlet` does not change Python's ratios.
Rust's and C's are from [the later runs](#against-release-04), in which they made 10,700 to 14,600 commits a second.

Between `BEGIN` and `COMMIT`, each `execute` takes a round trip and holds the write lock meanwhile. So 64 connections make only about 550 such transactions a second,
and a load by one `execute` for each row takes as long as that many gets. Use [`executemany`, `stage` or a closure](../docs/write/sqlite.md#what-is-confirmed-and-when).

## Release 0.5 on separate machines

The machines had 8 cores each. Their network was a tunnel in user space, with round trips of 2 ms. Each fleet machine ran one gateway and
[one part of the benchmark](../lab/bench/README.md#on-many-machines). Their hosts were crowded, and a few starved machines set the p99 of all writes. So the tables also give the median machine's.

One cell served [Keyhold](../docs/understand/concepts.md#keyhold) for 8 s, on five machines, with 16 more for the fleet. The hosts' disks were modelled. The releases ran in turn, and no write failed.

| Release | Median machine's p50, ms | Its p99 | p99 of all writes |
|---|---|---|---|
| 0.4 | 8.8, 9.7, 9.0 | 12, 16, 13 | 13, 20, 15 |
| 0.5 | 8.3, 7.3, 7.2, 7.2 | 13, 11, 11, 10 | 14, 12, 14, 26 |

Ten cells on 50 machines served `ten-cells.toml`, which is 400,000 programs and 4,000,000 writes a second. A tenth of the programs had real disks, on 32 machines. The rest were
bare sessions, on 24. No write failed, and the longest waits were 1.3 to 2.3 s, with or without the outage.

| Load | Median machine's p50, ms | Its p99 | p99 of all writes |
|---|---|---|---|
| Keyhold on one of the cells, with real disks | 8.7, 6.5, 7.5 | 17, 12, 17 | 22, 16, 180 |
| Ten cells | 9.2, 8.2, 7.4 | 22, 16, 14 | 561, 54, 20 |
| Ten cells, while a zone's 20 nodes lose power for 20 s | 8.3 | 21 | 34 |

This picture shows all the writes of that last run.

![The p50, the p99 and the longest wait in each second, while ten cells lose a zone](ten-cells.svg)

When one whole cell lost power, only its own writes failed. Its recovery took 1.9 s with the root keys at hand. Its 40,000 programs then booted within 1.3 s, with every acked write.
[The journal](separate-machines.md) has each run.

## Release 0.5 on one machine

Releases 0.4 and 0.5 ran in turn on 32 cores, for 4 or 5 s after a warm-up of 2. The nodes really synced, and the hosts' disks were modelled. No write failed.
The machine's host withheld 405, 28 and 2 s of processor time from the three rounds, so the first shows a starved machine and the last a quiet one.

```sh
b() { taskset -c 0-30 tallyguard bench workloads/keyhold.toml "$@"; }
b --scale 0.25 --mesh-cores 12 --gateways 4
b --mesh-cores 14 --gateways 8
b --scale 5 --mesh-cores 14 --gateways 0 --host-disk none --threads 16
```

| Writes a second | Release | p50, ms | p99, ms | CPU-µs a write | `fleet_late_p99_ms` |
|---|---|---|---|---|---|
| 100,000 | 0.4 | 4.0, 3.3, 3.3 | 8.0, 5.1, 4.9 | 47, 38, 39 | 1.0, 0.2, 0.2 |
| | 0.5 | 2.3, 1.8, 1.8 | 5.4, 2.9, 2.8 | 40, 40, 38 | 0.6, 0.2, 0.2 |
| 400,000 | 0.4 | 63, 14, 5.2 | 203, 78, 41 | 20, 23, 23 | 124, 22, 3.3 |
| | 0.5 | 37, 2.9, 3.0 | 125, 6.1, 5.4 | 23, 21, 21 | 14, 0.2, 0.3 |
| 2,000,000 | 0.4 | 57, 7.0, 6.3 | 309, 15, 12 | 4.9, 4.8, 4.7 | 95, 0.8, 0.6 |
| | 0.5 | 15, 3.9, 3.2 | 159, 7.7, 5.5 | 5.1, 5.3, 5.3 | 68, 0.4, 0.3 |

Each release ran its own benchmark, with [the same allocator settings](fleet-cost.md). At 400,000, part of the gain is the benchmark's, whose fleet is now less late.

[`bad-day.toml`](../workloads/bad-day.toml) plays thirty faults in ten minutes. It ran three times, with 118 million writes each, and no call failed. [The journal](bad-day.md#the-result) says when the slowest came.

| The host withheld, s | p50, ms | p99 | p99.9 | p99.999 | Longest | `fleet_late_p99_ms` |
|---|---|---|---|---|---|---|
| 567 | 3.1 | 50 | 129 | 241 | 361 | 2.3 |
| 21 | 2.8 | 6.1 | 12 | 50.4 | 68 | 0.2 |
| 6 | 2.7 | 5.2 | 11 | 58 | 74 | 0.2 |

The workload expects a p99.999 of 50 ms, so each of these runs exits 1.

These are three rounds on ten cells with 400,000 volumes and 10,000 writes a second. They are from `cargo bench --bench creation` and `--bench many_cells`, with `TMPDIR=/dev/shm`.

| What happens | How fast | Other writes' p99, in times the usual |
|---|---|---|
| Eight jobs create volumes one at a time | 114, 117, 130 a second | |
| One command creates 100,000 | 14, 12, 11 s | |
| A rebalance, with `--rate 7500` | 5,300, 4,900, 5,100 a second | 2.3, 1.3, 1.4 |
| A drain, likewise | 5,600, 5,500, 4,800 a second | 1.6, 1.3, 1.1 |
| Another cell is frozen | | 1.2, 1.1, 1.0 |
| Another cell is killed | | 4.6, 0.8, 0.8 |
| Another cell is flooded, through the same gateways | | 4.4, 5.1, 5.9 |

A cell with a million records serves again 1.6 to 2.8 s after all its nodes get SIGTERM, panic or are upgraded at once ([nine runs](outliving-a-zone.md)).

## Interfaces and services of releases 0.5 and 0.6

The takeovers are of 0.6, which kept every volume wholly in memory. The rest are of 0.5.

`scripts/bench-bindings --only lone --only sizes` runs one program on a `dev` mesh of five nodes, with real syncs on one disk, on 32 cores.
These are the median µs of three runs, for values of 100 bytes. The worst run is in brackets.

| Call | Rust | C | Python | `asyncio` |
|---|---|---|---|---|
| Put, back to back | 879 (986) | 859 (977) | 919 (989) | 1,089 (1,196) |
| Get, back to back | 88 (91) | 91 (91) | 92 (99) | 200 (226) |
| Put, 5 ms apart | 1,770 (1,818) | 1,793 (1,798) | 1,894 (1,920) | 2,075 (2,128) |
| Get, 5 ms apart | 602 (634) | 654 (661) | 733 (746) | 849 (905) |

Calls that follow each other closely are quicker because each node, each relay and the caller poll for up to 1.5 ms before they sleep. That can keep a core busy in each,
and tripled a lone put's processor time in a trial. A process polls only if it may use four cores and half of those are idle. An idle cell does not poll.

Calls that wait together share a sync and a round trip. In Python, serve many callers from `asyncio`, since threads contend for the GIL.
In SQL, each `execute` inside a transaction takes a round trip, so load rows with [`executemany`, `stage` or a closure](../docs/write/sqlite.md#what-is-confirmed-and-when).
Those take 0.7 to 1.4 times as long as on a plain file with `synchronous=FULL`, by the medians of three runs of `scripts/bench-bindings --only targets`.

`cargo bench --bench https_limiter -- 2` keeps 64 connections busy, with 20,000 accounts. It compares the limiter with the same server keeping its
accounts in plain memory, which answers 37,000 to 46,000 guesses a second on its one thread. These are the ranges of three runs.

| Guesses | A second | Of the plain server's | p99, ms |
|---|---|---|---|
| Wrong, spread evenly | 20,600 to 21,500 | 0.50 to 0.57 | 4.8 to 5.8 |
| Wrong, spread unevenly | 20,700 to 21,700 | 0.48 to 0.54 | 5.2 to 5.6 |
| Wrong, all at one account | 14,100 to 15,000 | 0.32 to 0.35 | 6.0 to 7.0 |
| 90% right | 20,400 to 21,400 | 0.49 to 0.55 | 4.5 to 4.9 |

`cargo bench --bench takeover -- 1,1,2 255,16,2 255,1000,2` times how many ms a volume goes without an ack. Each range is of six takeovers.
A large volume takes longer, since its successor syncs and rereads its files.

| Volume | A cold boot | A launch beside the owner | A standby is promoted | A standby's primary is killed |
|---|---|---|---|---|
| 1 MiB | 41 to 52 | 11 to 15 | 12 to 14 | 15 to 19 |
| 255 MiB, with 7,000 writes a second | 1,032 to 1,604 | 120 to 218 | 133 to 213 | 139 to 260 |
| 255 MiB, with 75,000 | 886 to 1,453 | 176 to 412 | 178 to 402 | 165 to 329 |

## Other sizes of release 0.7

These are from builds before the last changes to reads. The first table is from `cargo bench -p tallyguard --bench one_volume`.

That benchmark gave these peaks with the present merges, on tmpfs and a crowded machine. With `scale-N`, tables, segments and the cache are that many times smaller, so the volume has the runs and files of a larger one.

| Arguments | Stands for | Files, in times the data | Bytes written, in times those updated | Number of files |
|---|---|---|---|---|
| `spilled-10000-1048576` | 10 GB of 1 MiB values | 1.7 | 5.5 | 252 |
| `scale-10 spilled-1000-1000` | 10 GB of 1,000-byte values | 1.8 | 7.3 | 226 |
| `scale-25 spilled-4000-1000` | 100 GB of the same | 1.5 | 9.9 | 2,126 |
| `spilled-3000-1048576` | 3 GB of 1 MiB values | 2.2 | 5.2 | 82 |

The first took 472 MiB of memory at most, with the values that its 32 readers held. The reserve is a larger share of a smaller volume, which is why that of 3 GB passes twice its data.

[The `rivals` example](../lab/bench/examples/rivals/main.rs) runs one volume beside plain SQLite and redb, with the mesh in memory. Eight threads read, each with 32 reads in flight. Updates come in synced batches of 116 KB.
The figures are records a second, and the reads are the first 2 s from a cold cache. At 10 GB the engines ran at the same time on one disk, with ten cores each. At 1 GB, two ran at a time, with 16 cores each.

```sh
cargo run --release -p tallyguard-bench --features rivals --example rivals -- kv 1000 100
```

| Data | Engine | Random updates | Uneven reads | Scan | Peak memory, MiB |
|---|---|---|---|---|---|
| 10 GB of 100-byte values | Key-value | 450,000 and 520,000 | 360,000 and 390,000 | 7,600,000 and 8,900,000 | 296 |
| | Sealed SQL | 22,000 | 230,000 | 4,100,000 | 342 |
| | Plain SQLite | 34,000 | 980,000 | 9,100,000 | 140 |
| 1 GB of 100-byte values | Key-value | 430,000 | 620,000 | 6,900,000 | 333 |
| | Sealed SQL | 34,000 | 400,000 | 3,100,000 | 309 |
| | Plain SQLite | 30,000 | 940,000 | 8,100,000 | 139 |
| 1 GB of 1 MiB values | Key-value | 210 | 8,100 | 830 | 516, with up to 256 of answers in flight |
| | Plain SQLite | 710 | 25,000 | 4,500 | 141 |

## Release 0.7 with three copies

`tallyguard bench FILE --scale 0.25` runs a quarter of Keyhold, which is 100,000 writes a second. The hosts' disks and the links to stores are modelled, with no delay between zones.
No write failed or was lost. The waits are of the programs whose own host was never lost.

| Workload | p99.9, ms | p99.999 | Longest | 99% of takeovers, s | Three copies again, s | `fleet_late_p99_ms` |
|---|---|---|---|---|---|---|
| `bad-disks.toml` | 14, 8.2, 5.2 | 23, 13, 16 | 26, 17, 20 | | | 0.8, 0.3, 0.2 |
| The same, before a fix to the benchmark | 33, 5.6, 9.0 | 51, 83, 373 | 69, 107, 399 | | | 12, 0.3, 0.3 |
| Its first 30 s, with one copy | 7,200 | 8,000 | 8,000 | | | 0.2 |
| `host-loss.toml` | 8.1, 8.8, 7.2 | 14, 32, 12 | 17, 45, 17 | 1.1, 1.1, 1.1 | 30, 30, 30 | 0.3, 0.4, 0.2 |
| `zone-loss.toml` | 31, 82, 14 | 75, 157, 48 | 98, 185, 65 | 1.3, 1.8, 1.1 | 33, 33, 33 | 0.9, 0.9, 0.7 |

The machine's host withheld 98, 17 and 1 s from the first row's runs, and all the others were quiet. Those others came before [a fix to the benchmark](copies-at-scale.md#beats-in-step), which could send
all its programs' heartbeats at once. That explains the second row's 51 ms. We do not know what caused its 83 and 373, so they may happen again.

[The journal of copies](copies-at-scale.md#the-full-load-again) has its runs on 209 machines.

## Keyhold and the bad day in release 0.7

These are quiet runs of 12 s of `keyhold.toml`, in turn.

| Release | p50, ms | p99, ms | The mesh's CPU-µs a write | `fleet_late_p99_ms` |
|---|---|---|---|---|
| 0.6 | 3.6, 3.1, 3.2 | 7.3, 5.3, 5.5 | 21, 20, 20 | 0.5, 0.3, 0.3 |
| 0.7 | 3.0, 3.0, 3.1 | 5.0, 5.2, 5.6 | 20, 20, 20 | 0.3, 0.3, 0.3 |

`tallyguard bench workloads/bad-day.toml` plays thirty faults in ten minutes, over 118 million writes. Both runs were quiet, and no call failed.

| p50, ms | p99 | p99.9 | p99.999 | Longest | `fleet_late_p99_ms` |
|---|---|---|---|---|---|
| 2.8 | 5.2 | 9.5 | 60 | 81 | 0.2 |
| 2.6 | 5.0 | 8.9 | 79 | 101 | 0.2 |

## Each run behind the manual of release 0.8

The manual gives the range of these runs, and their methods. Each list here has them in order.

### On one machine

| p50, ms | p99, ms | p99.9, ms | The mesh's CPU-µs a write | `fleet_late_p99_ms` |
|---|---|---|---|---|
| 3.1, 3.1, 3.1 | 5.8, 6.5, 5.7 | 8.8, 24, 7.6 | 20, 20, 20 | 0.3, 0.3, 0.3 |

### Slow voters, lost messages and boots

| Workload | Result |
|---|---|
| `slow-voters-then-kill.toml` | The longest write took 11, 12, 23 ms. |
| `lossy-host.toml`, which loses a tenth of all messages | The p99 was 186, 186, 185 ms. |
| `boot-rush.toml`, on 16 cores with `--threads 8` | 6,000 programs booted in 0.73, 0.66, 0.73 s. The worst second's p99 was 19, 16, 19 ms, which misses the file's bound of 10. |
| The same on 32 cores, with five nodes, 20,000 programs and 50,000 writes a second | 13,333 programs booted in 1.48, 1.64, 1.59 s. The worst second's p99 was 18, 28, 24 ms. |

### Surges, lost packets and recoveries

| What happens | Waits, ms |
|---|---|
| A fifth of the programs offer twice what their cell's links carry | The median read of any program took 15, 11, 15, and the p99 was 58, 48, 58. |
| `scripts/bench-loss` drops 1% of the packets between agents and gateways, at 50,000 writes a second | The writes' p99 was 13, 13, 13. |
| The cell of 5,000 such programs is down for a second, and is then recovered | No program exited. The longest write took 2,600, 2,600, 2,500. |

### With three copies

| Workload | p99.9, ms | p99.999 | Longest | The last takeover, s | `fleet_late_p99_ms` |
|---|---|---|---|---|---|
| `three-copies.toml`, cut to 8 s | 7.6, 6.7, 5.1 | 9.2, 9.0, 6.7 | 9.2, 9.1, 6.9 | | 0.2, 0.2, 0.2 |
| `bad-disks.toml` | 8.0, 7.1, 6.5 | 26, 90, 27 | 35, 109, 35 | | 0.3, 0.3, 0.3 |
| `host-loss.toml`'s first two faults, in 12 s | 7.7, 7.6, 5.4 | 13, 9.9, 10 | 14, 10, 11 | 1.1, 1.1, 1.1 | 0.3, 0.3, 0.3 |
| `zone-loss.toml`, cut to 65 s | 34, 26, 32 | 70, 65, 77 | 76, 75, 91 | 1.2, 1.1, 1.1 | 3.1, 1.4, 1.3 |

| Workload | p99.9, ms | p99.999 | Longest |
|---|---|---|---|
| `zone-loss-then-slow-disks.toml` | 17, 8.6, 9.3 | 27, 18, 19 | 29, 21, 21 |
| The same, with 12,000 more writes a second on one volume | 17, 7.6, 13 | 26, 21, 24 | 27, 23, 25 |
| `slow-disks-then-zone-loss.toml` | 24, 8.0, 8.1 | 39, 19, 19 | 40, 20, 19 |
| The same, with two disks of a group turning slow together | 18, 15, 17 | 70, 72, 80 | 72, 72, 86 |
| `bad-disks.toml`, shortened | 25, 29, 27 | 38, 68, 39 | 42, 71, 48 |

In 10 s of `three-copies.toml`, the p50 was 2.5, 2.5 and 4.8 ms, against 2.3, 2.1 and 2.8 with one copy. The last pair was not quiet.

A wiped store mended a volume of 1 GB on tmpfs at 386, 412 and 446 MB a second, from two zones that a proxy put 20 ms away. From one zone it got 270 to 310, and over a link of 1 Gbit/s it got 114 to 120.
A link carries at most 8 MiB in each round trip. The machine was not quiet. [The journal](fetches-between-stores.md) has the runs.

### On separate machines

| Workload | p50, ms | p99 | p99.9 | p99.999 | Longest | The last of 13,333 takeovers, s | Spares had their copies, s |
|---|---|---|---|---|---|---|---|
| `zone-loss.toml`, cut to 25 s | 18, 18 | 98, 104 | 183, 178 | 354, 358 | 472, 506 | 2.3, 2.6 | 6, 6 |
| `zone-loss-then-slow-disks.toml` | 17 | 101 | 178 | 524 | 801 | 2.3 | 7 |
| `slow-disks-then-zone-loss.toml` | 17 | 112 | 181 | 358 | 505 | 3.2 | 8 |

### A volume of 10 GB

| What | Result | Target |
|---|---|---|
| Updates in batches | 430,000 a second | 200,000 |
| Peak memory | 281 MiB | 512 |
| Peak size of the files, in times the data | 1.8 | 2 |
| Bytes written, in times those updated | 7.3 | 10 |
| A cold boot | 3.7 s, where reading the files takes 3.4 | 1.5 times that |
| With `--check-later` | 0.12 s | 1 |
| A standby's takeover | 33, 179, 87, 68, 144 ms | 200 |

`scripts/bench-large-copies.py target/release /dev/shm 10000 100000` fills `kv` with 10 GB in three copies, and three times kills it and its host's store in the middle of a merge.
On a crowded machine, the program acked again on another host after 0.50, 0.50 and 0.79 s. It took at most 262 MiB, and every value was then right.

### Through each interface

| Call | Rust | C | Python | `asyncio` |
|---|---|---|---|---|
| Put, back to back | 3.0, 1.1 | 2.8, 1.1 | 2.9, 1.1 | 3.3, 1.3 |
| Get, back to back | 0.18, 0.09 | 0.18, 0.09 | 0.20, 0.10 | 0.36, 0.21 |
| Put, 5 ms apart | 4.0, 1.7 | 4.0, 1.7 | 4.1, 1.8 | 4.4, 1.9 |
| Get, 5 ms apart | 0.79, 0.62 | 0.87, 0.61 | 0.91, 0.70 | 1.04, 0.77 |

### Unmodified programs

| Load | Plain disk | Mounted, through the gate | Share, by the medians |
|---|---|---|---|
| Redis with `appendfsync always`, `SET`, 1 client | 2.5, 2.5, 2.4 | 0.52, 0.47, 0.49 | 20% |
| The same, 200 clients | 76, 64, 69 | 34, 31, 32 | 47% |
| `GET`, 200 clients | 65, 61, 77 | 68, 64, 65 | 99% |
| `pgbench -N` | 11.3, 10.4, 11.8 | 5.6, 5.2, 5.6 | 49% |
| `pgbench -S` | 87, 83, 83 | 51, 48, 51 | 61% |

### Notes on those runs

Release 0.7 was no quicker in turn with the runs of Keyhold on one machine, though [earlier ones](room.md#speed) showed 3 to 6% more CPU in programs. A hot volume at 500,000 writes a second and a
large volume's updates were about as quick as in 0.7. The runs of surges, lost packets and recoveries came before [a small change](surges.md#the-gain) to how answers are timed.
With three copies, the first run of `bad-disks.toml` and the first two of `zone-loss.toml` were not quiet. Of the runs through each interface, the first was on a noisy machine, and a third's output was lost.
