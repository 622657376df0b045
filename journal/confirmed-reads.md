# Confirmed reads: through the log, or by quorum rounds

**Replaced** by [any voter acks](quorum-writes.md): an owner's read is now a round, and needs no leader.

## The problem

A read must be answered by a leader that was still the leader after the read arrived. A lease would need a clock, and hosts own the clocks.

## The two sides

- **Through the log.** A read joins the next batch but adds no bytes to its entry. It is answered when that entry is applied, like a write.
- **Quorum rounds** (commit `e8ecdfa`). Waiting reads share one round of heartbeats, with the library's `ReadIndex`. No disk is involved.

8,000 programs on 400 hosts, zipf 0.8, five nodes, on 19 cores of a machine that was busy with other work. Three runs each, alternately; the ranges cover all three.

| Traffic | | Through the log | Quorum rounds |
|---|---|---|---|
| 80,000 reads/s | read p50 | 0.93 to 1.10 ms | 0.36 to 0.40 ms |
| | read p99 | 1.9 to 3.3 ms | 0.59 to 0.66 ms |
| 40,000 reads/s and 40,000 writes/s | read p50 | 1.06 to 1.31 ms | 0.42 to 0.48 ms |
| | read p99 | 2.4 to 5.2 ms | 1.4 to 1.7 ms |
| | write p50 | 1.30 to 1.67 ms | 1.22 to 1.41 ms |
| | mesh CPU | 3.2 to 3.3 cores | 4.8 to 4.9 cores |

## The choice

We kept the log, although rounds answer a read in well under half the time.

- Beside writes, a read through the log is free, while each round is eight more messages that wake five nodes. That cost 1.6 cores here, a third of the budget for Keyhold's whole
  write load, and the main job is the write.
- Every answer leaves by one path. Rounds add a second, with two known ways to serve a stale read (a reused context, and a leader that has not yet committed in its term).
- Reads are still no slower than writes, since they skip the host's own sync.

We had guessed that the two would be close on latency, as a sync takes only 0.25 ms here. They are not: a read through the log also waits for the batch before its own.
A fleet that mostly reads should take that commit back.
