# Whose stall was it?

Runs on one machine now and then had a p99 of 160 to 670 ms, with no known cause. Three causes have since been found: a fleet thread
on the core that takes the disk's interrupts, the one disk that all nodes share, and the machine's own host. None is the product's, and
each made old and new builds impossible to compare.

## What was built

| Cause | Now |
|---|---|
| The disk's interrupts | The run reads from sysfs which cores have taken them, and leaves those out if they are an eighth of a side's cores or fewer. |
| The shared disk | One thread syncs a block every 10 ms, and notes each sync of over 10 ms. |
| Busy cores | One thread sleeps on the mesh's cores and one on the fleet's, and each notes waking late. |
| The host | A thread reads each core's stolen time every 50 ms. A sleeper would seldom be on the core that is held up. |

The report lists the slowest write of each of the worst seconds, with whatever stalled for a quarter of its wait.

We did not count interrupts during the baseline's syncs, though that needs no sysfs. On a disk with a queue for each core it would name
the cores that the baseline happened to use. We also left out a canary for new memory, which would hold gigabytes over a long run.

## First runs

cda02ae and e37f7c6e ran in turn, three times each, for 10 s of `keyhold.toml` on 31 cores of a virtual AMD machine, whose `floor` was
0.7 to 0.9 ms. No call failed. The write's path differs only by [the log's one sync](node-log.md) and its marks.

| | Release 0.4 | With one sync |
|---|---|---|
| CPU that the host withheld, s | 68, 52, 2.3 | 53, 16, 1.5 |
| 100,000 writes a second, `--mesh-cores 12 --gateways 4`: p50, ms | 4.7, 3.8, 3.6 | 3.2, 2.9, 2.9 |
| p99 | 25, 8.0, 6.2 | 6.0, 4.5, 4.4 |
| CPU-µs a write | 46.8, 45.5, 43.5 | 49.0, 47.4, 45.0 |
| `fleet_late_p99_ms` | 1.8, 0.4, 0.3 | 0.4, 0.3, 0.3 |
| 400,000, `--mesh-cores 14 --gateways 8`: p50, ms | 29, 25, 7.2 | 18, 11, 6.0 |
| p99 | 161, 113, 51 | 88, 67, 37 |
| CPU-µs a write | 21.1, 20.9, 22.6 | 20.9, 22.3, 22.5 |
| `fleet_late_p99_ms` | 64, 28, 9.4 | 22, 22, 5.8 |

- At 400,000 the waits follow what the host withheld, so those rows compare nothing. In the worst new run, the report put 90 ms of the longest wait's 150 on the hypervisor.
- Even with under 3 s withheld, the fleet was 6 to 9 ms late at that load. So on this kind of machine 17 cores are too few for it, and the fleet must get
  cheaper, or get more cores, before a change to the mesh can be judged there.
- Some long waits still have no suspect: 51 ms once at 100,000, and 111 and 78 ms at 400,000. They were not traced.
- The gain of leaving out the interrupts' core was not measured, since `taskset` left it out of both builds.
