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
