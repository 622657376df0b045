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
That may have helped `bad-disks.toml`, but not the others. Their lateness differs with the seed, so we now suspect the thread that gets the hottest group. **Until that is found, the bounds on unharmed programs are missed**, and we cannot say how much of the miss is the product's.

## The full load on real disks

The question for separate machines: do 2,000 real store processes carry 400,000 writes a second on real disks, also while hosts and a zone are destroyed? That is about a million syncs a second,
and one machine's disk does 30,000.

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
