# A fair etcd to measure against

The comparison is worth something only if etcd is at its best. `peers/etcd` is the driver.

**The version.** Both conda-forge and Debian 12 gave 3.4, which peaked at 6,000 plain
compare-and-sets a second, against 41,600 for Debian 13's 3.5.16. The driver now refuses 3.4.

**Hot keys.** The hottest of 40,000 keys gets about 3% of the writes, and its compare-and-sets must
follow one another, so one key would cap etcd near 15,000 writes a second. Tallyguard lets waiting
writes share an advance, so the driver lets them share a compare-and-set. That made the first
"peak" meaningless: offered 100,000 writes a second, 3.4 acked them all, seconds late, in 6,000
operations. The peak is therefore counted in compare-and-sets. The same holds for Tallyguard's
writes a second past saturation.

**Tuning.** Five 3.5.16 nodes on 10 cores of a shared machine, one 3 s run each, so only large
differences mean anything.

| Packed: transactions in flight | p99 ms at 30,000/s | Compare-and-sets a second at 200,000/s |
|---|---|---|
| 2 | 9.8 | 63,000 |
| **4** | 6.2 | 87,000 |
| 16 | 7.1 | 68,000 |
| 64 | 11.5 | 94,000 |
| 4, with `GOGC=100` instead of 400 | 7.4 | 91,000 |

| Plain: calls in flight | p99 ms at 10,000/s | Compare-and-sets a second at 50,000/s |
|---|---|---|
| 256 | 6.2 | 34,000 |
| **1,024** | 6.0 | 42,000 |
| 4,096 | 4.5 | 34,000 |

We expected the garbage collector's setting to matter more than it did. Noise matters far more: with
builds running beside it, the same search found only 2,000 plain and 18,600 packed writes a second
under 10 ms. So the search does not stop at the first bad rate, and only a quiet machine's result
should be quoted.

## One volume with many callers

The target for a volume with three copies is twice the writes a second of etcd, and of PostgreSQL with a quorum of synchronous standbys. `scripts/bench-rivals.py` runs all three on one disk, and
[the manual](../docs/understand/performance.md#one-volume-with-three-copies) has the figures. **The target is met with 256 callers, at 2.6 to 3.2 times, and with 1,024, at over 5.** With 64 it is not: the volume does
1.5 times etcd's writes and 0.9 times PostgreSQL's. The machine's host withheld up to 340, 93 and 14 s of CPU in the three rounds, each of which also ran other workloads.

| In the rivals' favour | |
|---|---|
| Their builds | Debian 13's etcd and conda-forge's PostgreSQL are newer than Debian 12's. |
| The keys | With 64 keys, PostgreSQL's callers would wait for each other's rows, and the volume would seal each key only once in a record. So there are 100,000. |
| The work | etcd gets plain puts, sent straight to its leader, with `GOGC=400`. The volume reads each value, changes it and writes it. |
| PostgreSQL | It has prepared statements, a local socket, room in each page, no checksums and no checkpoint during the run. |
| The links | Neither rival encrypts anything. The volume also syncs at five voters, on the same disk. |

In the volume's favour, its callers are in its own process.
