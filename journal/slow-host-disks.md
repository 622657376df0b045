# What a slow disk does to a volume with one copy

## The problem

The benchmark models its hosts' disks, and draws each sync's length from a second's samples on an idle machine. So no disk ever stalled,
and no figure showed the cost of having one copy. Copies on three hosts are meant to hide a slow disk. That needs a fault, and a figure to beat.

## The fault

`host-slow-disk` must delay the chosen hosts and no others, with modelled and real disks.

| Option | Verdict |
|---|---|
| Lengthen the modelled sync | It does nothing for real disks, or for reads. |
| Sleep in the thread that serves a real disk | All hosts share a few such threads, so one stalled host would stop the rest. |
| Hold back the operation's result | This is the truest, since the cache would have the bytes meanwhile. But the SDK's `Completion` cannot be wrapped, and we would not widen its API for a benchmark. |
| **Hold the operation on the fleet's timer, before the disk gets it** | Chosen. It is one wrapper for both kinds of disk, and hosts that are never slow do not get it. |

The price is that a crash during the delay loses the whole write, and never tears it. A crash during the sync that follows still can.
A range gives each operation its own delay. Each volume waits by itself, so the fault does not model a queue that a host's volumes share.

The tests assert no time. One stalls a zone's disks for an hour, and reads from the history that exactly those hosts had no write acked.
With real disks it gives all hosts one disk thread.

## Release 0.6 under it

This is 96f159a7 with the benchmark's changes of 5f27eada, on a quiet machine of 32 cores. The workload is `bad-disks.toml --scale 0.25`:
10,000 programs on 500 hosts, and 100,000 writes a second for 90 s. Five hosts at a time take 200 to 500 ms longer for each sync. The hottest program's host
stops for 8 s, and later two others do. Hosts' disks were modelled, and the nodes' were real. Runs without and with the faults took turns.

| Three runs of each, in ms | Without the faults | With them |
|---|---|---|
| p50 | 2.6, 2.4, 2.4 | 2.5, 2.6, 2.3 |
| p99 | 6.0, 7.0, 40.7 | 391, 391, 391 |
| p99.9 | 9.0, 52, 117 | 5,767, 5,767, 5,767 |
| p99.999 | 26, 115, 176 | 8,007, 8,006, 8,012 |
| The longest wait | 33, 122, 190 | 8,007, 8,006, 8,012 |
| The worst host's p99 | 6.6, 7.7, 94 | 7,373, 7,373, 7,373 |
| `fleet_late_p99_ms` | 0.36, 0.37, 5.5 | 0.22, 0.22, 0.27 |
| The baseline's p50 | 0.87, 0.78, 0.82 | 1.19, 1.28, 0.78 |
| The longest stall of the machine's own disk | none, 79, 46 | none, 15, none |

Every run acked all 9,002,965 writes, and broke no promise. The faults delayed 21,811, 21,787 and 21,814 syncs on 18 hosts. The mesh spent 32 to 33 CPU-µs a write
either way. The machine is virtual, and its host withheld 17 to 26 s of CPU time in each round of four minutes, beside about 1,800 s that were used.

- **A write waits for the whole stall.** Nothing fails, since `timeout_s` is 30, and the median does not move.
- **One slow host in a hundred sets the fleet's p99.** The tail is the same in every run, because the seed fixes which writes meet a stall.
- **The target for three copies is 99.999% within 50 ms.** One copy misses it 160 times over. So the repository's file bounds only the failures.
- **Two of the three runs without any fault missed that target too.** In the second, the disk that all nodes share here stalled. In the third, the fleet was late,
  and no stall that we saw was as long as the waits. Whoever measures copies on one machine must report such runs, and read `slowest` before blaming a store.

We did not measure the fault on real disks, or at full scale.
