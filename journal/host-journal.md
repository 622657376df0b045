# One journal for a host, or a file for each volume

Each volume syncs its own log. We expected those syncs to be the limit on real disks, and planned to measure a journal that a host's programs share,
with one sync for all. The measurements said that syncs are not the limit, so **it was not built**, and there is no loser to name.

| Measured, on virtual machines of 4 cores with ext4 | Result |
|---|---|
| A 256-byte overwrite and `fdatasync`, on 1, 8 and 64 files at once | 5,000, 21,800 and 69,200 a second; p99 0.3, 0.5 and 1.4 ms |
| The same with direct I/O, 64 files | 70,500 a second: no gain |
| What Keyhold asks of a machine that stands in for 50 hosts | At most 10,000 a second, on average |
| Keyhold with real disks, 8 s | p50 9.3 ms, p99 15.2 ms |
| With modelled disks, which share no device and no CPU time, 10 s | p50 9.0 ms, p99 15.1 ms |
| With real disks, three runs of 30 s | p50 8.4, 10.0, 9.7 ms; p99 17.5, 19.5, 21.0 ms |

A real host writes 200 times a second, and a sync takes 0.2 ms. So one write in 25 would find another's sync under way, and a journal would save few syncs.
A hot program already shares syncs among its own writes. A journal for a whole benchmark machine would save CPU time (real disks took the fleet from 32 cores to 77), but
only because 50 hosts share that machine, which would flatter the benchmark and help no user.

It would also cost something. Enclaves are separate processes, so the journal would live in the agent, which today keeps nothing and may be killed at any time.
Every write would be written twice, and a volume's directory would no longer be all that is needed to move it.

Look again if hosts have disks that take 5 ms or more for a sync and cannot overlap them.
