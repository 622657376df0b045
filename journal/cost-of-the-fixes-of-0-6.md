# What the fixes of 0.6 cost

**Question.** The fixes added checks to the sealed write. Did Keyhold get slower?

**Method.** Release builds of 0.5 (7edf27ec) and of 0984f010 ran in turn, three times each, on a virtual machine with 32 AMD EPYC cores that ran nothing else.
Each run took 30 s after a warm-up of 5, with new volumes and uneven traffic. Every answer was checked. No write failed, no promise was broken, and there was no election.

```sh
b() { taskset -c 0-30 tallyguard bench workloads/keyhold.toml "$@"; }
b --mesh-cores 14 --gateways 8
b --scale 0.025 --host-disk real --mesh-cores 12 --gateways 4
```

Lists give each run in order.

| Load | Release | p50, ms | p99, ms | Longest, ms | The mesh's CPU-µs a write | The fleet's | `fleet_late_p99_ms` | The host withheld, s |
|---|---|---|---|---|---|---|---|---|
| 400,000 writes a second, modelled disks | 0.5 | 4.7, 3.1, 3.0 | 10.5, 5.7, 61 | 26, 16, 335 | 20.9, 20.1, 20.1 | 34, 32, 32 | 1.0, 0.3, 0.5 | 46, 2.8, 1.1 |
| | 0.6 | 3.2, 3.1, 3.9 | 5.7, 5.5, 9.2 | 23, 16, 48 | 20.1, 19.9, 20.6 | 33, 33, 34 | 0.3, 0.3, 0.7 | 5.4, 4.1, 22 |
| 10,000, real disks | 0.5 | 2.7, 2.4, 2.5 | 5.2, 4.2, 4.4 | 18, 9, 11 | 263, 265, 258 | 198, 189, 187 | 0.4, 0.4, 0.4 | 0.3, 0.1, 0.1 |
| | 0.6 | 2.8, 2.8, 2.7 | 4.7, 4.8, 4.9 | 13, 10, 30 | 257, 251, 256 | 224, 221, 221 | 0.3, 0.4, 0.4 | 0.2, 0.2, 0.2 |

**Result.** With modelled disks no cost shows: each release's slowest p50 is in the run from which the host withheld most. The stall in 0.5's third run was not traced.
With real disks a program spends about 30 µs more on a write, which is a sixth, and the p50 is about 0.2 ms longer. The likely cause is that an append now checks the log
for damage and the disk for room. Those were not timed apart.

## Takeovers

`cargo bench --bench takeover -- 1,1,2 255,16,2 255,1000,2` ran on 0.5 and on 6c0911b5 in turn, three times each, on the same kind of machine. The host withheld at most 1.4 s
from a run. [The earlier figures](earlier-figures.md#interfaces-and-services-of-releases-05-and-06) include those of 0.6. These are those of 0.5, in ms without an ack.

| Volume | A cold boot | A launch beside the owner | A standby is promoted | A standby's primary is killed |
|---|---|---|---|---|
| 1 MiB | 39 to 50 | 9 to 14 | 9 to 15 | 14 to 17 |
| 255 MiB, with 8,000 writes a second | 618 to 1,061 | 8 to 13 | 8 to 18 | 10 to 18 |
| 255 MiB, with 75,000 | 712 to 1,986 | 16 to 116 | 23 to 50 | 22 to 42 |

So a takeover of the largest volume now stops it for about ten times as long. A lone caller's writes back to back fell from 732 to 964 a second to 635 to 817.

## After the last fixes

The first command ran again, on 0.5 and 16fc85ca in turn. No write failed. The host starved five of the six runs, and the waits follow that, so they show no cost either way.

| Release | p50, ms | p99, ms | The mesh's CPU-µs a write | The fleet's | `fleet_late_p99_ms` | The host withheld, s |
|---|---|---|---|---|---|---|
| 0.5 | 7.6, 7.7, 6.0 | 28, 32, 26 | 21.1, 20.7, 21.4 | 34, 34, 35 | 2.1, 2.1, 1.7 | 97, 84, 61 |
| 0.6 | 9.2, 9.2, 3.1 | 69, 48, 8.0 | 20.8, 20.9, 20.4 | 35, 35, 34 | 4.8, 3.1, 0.4 | 106, 113, 1.5 |
