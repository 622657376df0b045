# The room that a large volume takes

## The problem

At 10 GB the files should stay within twice the data, with at most ten times the bytes written, and memory within 512 MiB. They reached 2.02 times in updates and 2.31 in a scan.
With values of 1 MiB, memory reached 599 MiB. At 2 GB of such values the files reached 2.83 times, since writes slowed only by the *number* of runs.

The oldest run is about 1.08 times small records, and the reserve about 0.13. So the newer runs, and whatever readers keep, have 0.8 between them.

## What we chose

| Question | Options | Why |
|---|---|---|
| When all merges into the oldest | At a half, a third or **two fifths** of its size | A half leaves nothing for the writes that come during that merge. By arithmetic a third writes each byte half a time more than two fifths, which passes ten at 100 GB. |
| What slows writes | The number of runs alone; **also the newer runs' bytes** | It uses the rule for a tight disk, with the excess as the pressure. So there is one pace. |
| A merge beside a long read | Go on; stop the merges whose inputs a reader holds; **stop those of over a 32nd, once readers hold a 32nd** | Brief readers hold every input for a moment, so the second needs a history for each run. Small merges keep the runs few meanwhile. |
| Reads without end | Wait for ever; **go on once the newer runs are at about three fifths** | Waiting then saves no more room. |
| A write that waits for merges | A limit in bytes; **a quarter of its timeout** | No number of bytes fits every disk ([Z168](bugs/Z168-calls-time-out-on-a-nearly-full-disk.md)). |
| Freed memory | `mallopt`; release every large buffer; **release the first table, and large evicted blocks** | A library must not set the process's allocator. The second would fault in each MiB of a load several times. |

We did not halve the segments of volumes under 8 GB, which would halve their reserve. Each step of a merge costs round trips to stores, so those volumes can still pass twice their data.

## What each change gained

These are single runs of `one_volume` in the dev profile, on tmpfs, on a machine whose load was 100 to 350 on 32 cores. So they give no rates. The values have 1 MiB.

| Change | Data | Before | After |
|---|---|---|---|
| Two fifths, and the pace by bytes, together | 2 GB | Files 2.83 in updates, written 3.4 | 2.24, and 4.7 |
| Large merges wait for a read | 2 GB | The scan's files rose from 2.70 to 2.76 | They stayed at 1.83 |
| The first table's memory goes back | 2 GB | 187 MiB in updates, 478 in reads | 143 and 392 |
| Evicted blocks' pages go back | 3 GB | 476 MiB in reads and the scan | 378, but that run made a third as many reads. At 10 GB, with as many, it was 472. So this gain is not shown. |

Spills and merges that writes outrun now also join up to four pieces in one sync. Its gain has not been measured.

[The manual](../docs/understand/performance.md#a-volume-of-10-gb) has the figures at 10 GB.

## What 100 GB would cost

A model with a 25th of the usual tables, segments and cache held 4 GB, and so had the runs and the 2,100 files of 100 GB.

- The files peaked at 1.48 times the data. The reserve is then small, since segments stop growing at 64 MiB.
- Updates wrote each byte 9.9 times. That is somewhat high, since the inventories do not shrink with the model.
- A boot with `--check-later` took 0.17 s, and takeovers 34 to 206 ms, with a log of a 25th of the usual length. A boot that hashes 150 GB takes as long as reading them.
- The model took 25 MiB more than one of 10 GB. It does not show the segments' roots, which stay in memory and would take about 75 MiB. So we expect about 450 MiB.

## Small volumes

`kv` with 64 keys, after 2,000 puts, had 6 threads and 2 files in both release 0.6 and this one. It had 14 descriptors, where 0.6 had 15. Its private memory was 2.2 MiB against 1.9, but that sets
a dev build beside a release build. `keyhold.toml` has not been timed against 0.6.
