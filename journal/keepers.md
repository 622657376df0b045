# Stopping, keepers and resuming, on real processes

[The model](parking-model.md) has the rules. These choices were made in building the processes.

| Choice | Instead of | Why |
|---|---|---|
| One gate for the core, and one for the log | One lock | The core's closes first, and the log notes only what passed it. The two threads then never contend. |
| A chain of frames' hashes, whose link at a checkpoint is noted | A hash from each checkpoint on | Checkpoints finish in the background, so frames would be hashed twice. |
| A handler for SIGABRT | An allocator that stops the node | That would break `try_reserve`, and miss other aborts. |
| A recovery's supervisor asks the keeper's for the end file | The recovery node asks | The host can end a baton anyway, and only the file is proof. |
| The confirmation carries the plan's reports | Only the plan has them | Holders would be asked at the second signature to vouch for what the first had proved. |

## The outage

`tallyguard bench workloads/all-stop.toml --mesh-cores 12` at 1f632b66, three runs on a quiet machine of 32 cores. Five nodes share one disk, with a
million records and 400,000 writes a second. All get SIGTERM, twice a run. No call failed, and no program restarted.

| | Seconds |
|---|---|
| From parking until a node takes requests (two nodes' logs of each run) | 1.2 to 1.8 |
| Of that, launching and reading the checkpoint as a cache | 0.2 to 0.4 |
| Reading it again with the log, against the baton | 0.3 to 0.4 |
| From the baton to serving, with a new checkpoint and an election | 0.5 to 1.1 |
| The longest wait of any write, which includes the backlog | 2.82, 2.62, 2.66 |

The fleet's calls were late by a p99 of 7 to 10 ms, and the host withheld at most 2 s of CPU. The margin to 3 s is thin at this load. The time grows with the records:
four million took over 4 s on a machine that was busy compiling, and there 1.5% of the calls timed out. Reading the checkpoint once, and going on from
the old files without a new checkpoint, would each save time. [The first was built later](outliving-a-zone.md). The log is opened, decoded and replayed on three threads. That was not timed against one on a quiet machine.

## The cost to a steady write

The same commit with and without the frames' hash, the core's gate and the keepers, in turn, at 100,000 writes a second. The fleet's p99 of lateness was 0.2 ms.

| | p50 ms | p99 ms | CPU µs a write |
|---|---|---|---|
| Without | 2.74, 2.61, 2.59 | 4.16, 4.05, 3.94 | 34.6, 34.9, 34.1 |
| With | 2.64, 2.69, 2.67 | 4.26, 4.22, 4.13 | 34.7, 34.7, 36.3 |

The ranges overlap. The median p99 is 4% higher, which three runs cannot tell from noise.

At 9abe2cf9, after the write path had changed, five nodes were profiled for 15 s at 30,000 writes a second. The build had no link-time optimization. No keeper had a single context switch.
Of the nodes' 77,483 samples, 0.5% were in the code of parking, the gates and the notes. Another 1.5% were in BLAKE3, of which the frames' hash is only one use. That was one run, and compares no waits.

## What went wrong

- A resumed member with no majority called itself `joining`, so `recover` did not count it towards a cell that could resume.
- A launch said that a majority had restarted while it waited for its baton. It still can, until its keeper's first answer.
- A keeper's address stayed bound in a child that another thread was starting, so the next keeper now waits for it.
