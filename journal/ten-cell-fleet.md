# A fleet for ten cells

`ten-cells.toml` has 400,000 programs and 4,000,000 writes a second. A write to a real directory costs the fleet 120 to 140 CPU-µs even
on tmpfs, mostly in switching threads, so all of it on real disks would take over 500 cores. The plan is therefore a tenth on real
disks, and the rest as bare sessions. The benchmark could not run that.

| What it lacked | Now | Rejected |
|---|---|---|
| Parts had to be alike | `--part I-J/N` takes several, each part has its own kind of disk, and the report counts programs by kind. | Two runs side by side. Each would have its own skew, so the hottest program would not be the workload's. |
| Sessions could not outlive a recovery | They launch again, check that the head has every acked write, claim, and check that the counter is of a new generation. | Leaving the dead cell to the real programs, which would check a tenth of it. |
| One session in 16 was checked at the end | All are. | |
| Each write to a dead cell was one more request in the agent that a thread's cells share | After 400 ms without an ack, a session sends only its last write, once in 400 ms. | The SDK's own state machine. It gathers writes, so `--host-disk none` would no longer mean one advance for each. |
| A write past the window failed | It waits, as in the SDK. The hottest program, at 65,000 a second, fills the window in 250 ms. | |
| A merged report added up all machines' stalls | It takes the worst machine. A rehearsal had put 25 s of a 10 s wait on the disk. | |

Our first check after a recovery expected the head's counter to have moved on, and so blamed every volume. A recovery only clears the
owner. The next claim moves the counter.

## The rehearsal

Fifty nodes in ten cells, founded as an operator would, ran as processes beside ten parts, at a hundredth of the load. The build was
unoptimised and the machine overloaded, so its waits mean nothing.

| Run of 25 s | Writes failed | Broken promises |
|---|---|---|
| One zone's 20 nodes are killed, and start again | 0 of 999,428 | 0 |
| One cell is killed and recovered. Its 400 programs boot again. | 65,523, all in that cell | 0 |

## The questions for separate machines

One machine has neither the cores for this load nor a network, so it leaves these questions.

1. What do the write path's packets cost on a network? One cell at Keyhold's load runs in turn with release 0.4 and the skeleton, on 21 machines. Its p99 should be within 1.25 times the skeleton's.
2. With ten cells, each gateway sends ten packets where it sent one. Is the p99 still within 1.25 times one cell's, and do a zone's power cut and a cell's recovery go as they did in the rehearsal? That takes about 100 machines.
3. Does a cell with as few coordinators as possible still do well there, with 16 gateways and with 48? One node's packets could be the limit. That takes the first 21 machines again.
4. Do the answers to the first, and the two faults, still hold once the write path and the log have had their last changes?

## One cell

The machines are virtual, with 8 AMD EPYC cores and round trips of 2 ms. Their network is a tunnel in user space, where a packet costs about 47 CPU-µs at each end. Their hosts were crowded, and withheld
up to 3 cores from some. Those few set the p99 of all writes, so the median fleet machine is given too. Five machines ran the cell, and sixteen a part of the fleet and a gateway each. Disks were modelled,
runs lasted 8 to 12 s, and no write failed. Times are in ms.

| In turn | The median machine's p50 | Its p99 | p99 of all writes | A node's packets a second, each way |
|---|---|---|---|---|
| Release 0.4 | 7.9, 9.8, 7.8, 7.5 | 15.7, 20.8, 14.5, 13.2 | 38, 34, 37, 24 | 9,000 |
| 67a716b6 | 7.0, 6.0, 6.3 | 14.0, 11.7, 12.8 | 26, 27, 28 | 15,000 |
| The skeleton | 6.5, 5.5, 5.2, 6.2 | 18.5, 12.6, 10.4, 13.6 | | 12,000 |

**Gateways must be few.** With 80 in place of 16, the p50 went from 6.4 to 12.8 ms. On a second set, a trial of few coordinators (90cdc993) had a p50 of 6.4 and 6.5 against 7.0 and 8.4.
With 48 gateways it had 10.5 and 10.0 against 10.7 twice, and a node still passed up to 26,000 packets each way. We had expected it to choke one node. A beat as long as the round trip might halve those packets, and was not tried.

**A real disk gave out at 25,000 writes a second**, with a p99 of 405 ms that was nearly all the host's sync. So the real programs got 32 machines, and not the 16 of our plan.

## Ten cells

Fifty machines ran the nodes, with a million dormant records in each cell. Thirty-two ran 40,320 real programs on real disks, and 24 the bare sessions. Each of those 56 had one gateway.

The first set had 6 cores a machine, and ran 67a716b6. It took 4,000,000 writes a second, but 2 failed in a calm run, 835 while a zone was out, and 151 in healthy cells beside a dead one.
The failures came from a few machines with hot or starved sessions, and we first blamed the benchmark. It was [the agent](bugs/T30-a-busy-agent-stayed-in-debt-to-its-gateway.md).

The second set had 8 cores, and ran f8123f15 merged with 4a9edc30, so with that fix and few coordinators. Of 66 fleet machines we left out the ten whose hosts withheld most in a probe. That helped little, since the crowding moves.
The one cell was each time another of the ten, under `keyhold.toml` from the 32 real machines. The workloads ran at their full length, in turn.

| | The median machine's p50 | Its p99 | p99 of all writes | Of the real programs' | `fleet_late_p99_ms` |
|---|---|---|---|---|---|
| One cell | 16.0, 10.1, 11.0 | 54, 24, 28 | 651, 89, 171 | The same | 8.0, 2.8, 3.5 |
| Ten cells | 12.0, 10.6, 10.8 | 36, 29, 30 | 108, 297, 281 | 328, 326, 165 | 3.0, 3.8, 3.9 |
| Ten, while a zone's 20 nodes lose power for 20 s | 12.9 | 46 | 105 | 225 | 3.0 |

- **The p99 is within 1.25 times on the median machine** (0.66, 1.18 and 1.05), **and missed over all writes** (0.17, 3.3 and 1.6). In every run, with one cell too, 2 to 11 of the 32 real machines had a p99 of over 100 ms while the best had 16 to 28. With `--breakdown`, the first set showed such waits to be in the host's own sync. So the second figure says little about the cells. Only uncrowded machines can settle it.
- **No write failed**, of 240,000,000 in each run of ten cells. In the zone's outage the median real machine's longest wait was 180 ms, against 103 to 118.
- One cell lost power, and 12 s later `recover` took 2.9 s with the root keys at hand. Only that cell failed writes. All its 40,000 programs booted again with every acked write, on most bare machines within 1.8 s. Three overloaded ones took 6, 9 and 28 s.
- No run broke a promise. The benchmark checked every answer and every volume, and `tallyguard check` also judged the histories of about 40.
- In the second run of ten, one real machine did not start: it gave a leader half a second to answer while the others booted. It now asks again.

## After the last changes

Both were repeated at 74ad61f3, on new sets. First one cell, where no write failed:

| In turn | The median machine's p50 | Its p99 | p99 of all writes | `fleet_late_p99_ms` |
|---|---|---|---|---|
| Release 0.4 | 7.2, 8.2, 7.7 | 13.2, 14.9, 13.7 | 23, 18, 18 | 2.3, 1.3, 1.3 |
| 74ad61f3 | 7.3, 7.8, 7.2 | 13.9, 18.0, 14.8 | 30, 31, 16 | 4.0, 2.9, 1.1 |
| The skeleton | 5.4, 5.5, 7.1 | 10.3, 11.2, 18.1 | | |

**That misses the target**, at 1.35, 1.61 and 0.82 times the skeleton's p99, and is no better than release 0.4. The build from before few coordinators had met it on the first set.
The cause was not found. The one node that we watched lost 0.4 to 1.6 cores to its host in these three runs, and at most 0.2 in 0.4's. A round that goes to a bare majority may feel
such a node more. The next step is to run 67a716b6 and this build in turn, with `--breakdown`.

Then the two faults, on ten cells, with no machine left out. Some had older processors.

- While a zone lost power, none of 240,000,000 writes failed. But the p99 was 1.2 s, and 539 ms on the median machine. One cell fell behind, with a p50 of 188 ms and a longest wait of 4.2 s. We did not find out why.
- A dead cell was recovered in 2.3 s, and only its own writes failed. Its 40,000 programs booted with every acked write, on 21 of the 24 bare machines within 2 s, and on two only after 29.
- No promise was broken.

[A later page](separate-machines.md) finds where one cell lost its time, and repeats all these runs.
