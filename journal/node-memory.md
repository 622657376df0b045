# Is a node's memory bounded under steady boots?

Under steady boots of 2,000 volumes, a node had grown from 61 to 82 MiB in 24 minutes. All voters would run out together, so a leak would close the cell.
**This is not settled.** Growth slows about sixtyfold, but no run has shown it to stop.

Twice, three nodes served 446,000 boots of 2,000 volumes in 30 minutes: a `program-crash` of every program each 8 s. They were debug builds on a
machine that was badly overloaded, with 14 and 15 elections. The second build also printed the heap in use, from `mallinfo2`.

| Minute | Resident, first run, MiB | Resident, second run | Heap in use, second run |
|---|---|---|---|
| 1 | 29 to 31 | 36 to 40 | 28 to 34 |
| 6 | 65 to 73 | 78 to 82 | 64 to 66 |
| 11 | 67 to 77 | 81 to 87 | 59 to 65 |
| 19 | 76 to 85 | 93 to 99 | 68 to 80 |
| 29 | 81 to 94 | 96 to 102 | 69 to 80 |

- The first six minutes add about 500 bytes a boot. That fits the filling of two capped stores: 24 MiB of Raft entries by weight, and 16,384 events.
- The step from minute 11 to 19 came while the machine was at its busiest, and boots waited up to 53 s. Queues that keep their largest size would explain it, but that is a guess.
- In the last ten minutes, with about 150,000 boots, each heap grew by about 1 MiB. That is within its swings, but could also be a leak of 8 bytes a boot.

A run of hours on a quiet machine, with a heap profile at each end, would settle it. The alert `TallyguardMemoryNearlyFull` stands meanwhile.
