# The price of acking behind a majority's sync

## The problem

No node ever reads its log to vote or answer, so while a majority lives the logs add nothing to safety. They are there for the day
that the whole cell loses power. The promise is that no acked write is lost even then, which needs the sync before the ack.
That was never going to change; the question was what it costs.

## Options

Commit dea4aed tells the core "synced" as soon as a record is queued, and still writes the log behind. Commit 0e33f3c removes it.
Three runs each, alternately, on 19 cores of a shared machine whose five nodes share one disk.

| | Memory alone | **Behind the sync** |
|---|---|---|
| Nodes only, 400,000/s: p50 | 0.39, 0.39, 0.42 ms | 1.18, 1.24, 1.19 ms |
| The same: p99 | 0.69, 0.75, 0.77 ms | 2.45, 3.60, 2.98 ms |
| The same: CPU time of all nodes for a write | 10.3, 10.4, 10.5 µs | 6.7, 6.9, 6.8 µs |
| `idle.toml`, a whole write: p50 | 0.89, 0.90, 1.09 ms | 1.21, 1.63, 1.45 ms |
| After a power cut of the whole cell | The last milliseconds of acked writes are lost, and recovery rolls those volumes back | Nothing acked is lost |

"Nodes only" is the load of [node-threads.md](node-threads.md).

## What it showed

- Under load the sync costs 0.8 ms at the median, about twice the sync itself. A request first waits for the batch before it, and that wait is made of the same sync.
- It is most of the nodes' tail. A cell that acks from memory never meets a checkpoint or a slow flush.
- The guess that memory alone would also be cheaper was wrong. The sync is what paces batches. Without it they shrink, and the CPU time rises by half.

The product keeps the sync, and has no setting that skips it.
