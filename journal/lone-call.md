# A lone call

A program that waits for each call pays for every step in turn. `scripts/bench-bindings --only lone` times a put and a get from an
enclave in each language, and then the steps by themselves.

## The roofline of the program's half

Medians in µs, from three runs on a quiet virtual AMD machine, on ext4 with no journal.

| Step | 0.3 ms apart | 3 ms apart |
|---|---|---|
| Write 150 bytes over zeros, and sync | 137, 118, 115 | 274, 250, 210 |
| The same with direct I/O | 121, 149, 113 | 270, 252, 221 |
| The same past the file's end | 206, 232, 168 | 297, 259, 265 |
| The checks of the directory, a checkpoint and a log: five system calls | 6.9, 7.1, 6.7 | 9.4, 9.2, 10.4 |
| Wake another thread | 6.3, 4.5, 4.2 | 6.8, 6.9, 7.4 |
| The same, pinned to the waker's core | 10.7, 10.5, 10.5 | 14.9, 16.1, 14.6 |

On a busy machine a wake-up took 32 µs. The SDK's own work is [2 to 7 µs](sdk-runtime.md#what-it-costs). So a put's half is one sync, and
little else. All the rest of its wait is the agent's and the cell's.

**The sync is already the least that the disk allows.** These are the blocks and flushes that reached a loop device for each of 100 appends:

| ext4 | Over zeros, as the SDK writes | Past the end |
|---|---|---|
| With a journal | 1.03 blocks, 1 flush | 4.1 blocks, 2 flushes |
| With none | 1.9 to 2.0 blocks, 1 flush | 2.0 blocks, 1 flush |

With no journal, ext4 also writes the inode whenever the file's time has moved on, and `lazytime` does not stop that.

## What was tried

| Change | Verdict |
|---|---|
| A blocked caller reads its own reply, in place of the link's thread | **Kept.** It saves one wake-up of each put and get, from Rust, C, Python's threads and SQL. `asyncio` and other event loops still have it. |
| The caller also makes its own sync | Rejected. A call on a disk that hangs would no longer end at its timeout. |
| Direct I/O | No gain, and the check of a file's last bytes would become a read of the disk. |
| Wake the disk's thread on the caller's core | No gain. |
| Check the directory less often, or beside the round trip | Rejected. It is about 1% of a put, and the mesh must not hear of a write that no boot can find. |

The caller takes the socket by muting it in the link thread's poll. `EPOLLEXCLUSIVE` would save those two system calls, but its manual
does not promise that a poll with no waiter passes an event on.

Three builds of the Rust program took turns on one mesh, in three runs. Reading its own reply saved a get 30, 26 and 41 µs, and a put 57, 46 and -14.
Making its own sync saved a put a further -8, -1 and 24, or 7, 97 and 45 with calls 5 ms apart. That build's gets, whose code is the same, were
4 to 27 µs faster too, so that much is the method's noise.

## Against release 0.4

cda02ae and 3e28f7bb ran in turn, three times, on one 32-core machine whose host withheld 1 to 10 s of CPU from each run, and 69 s from the last.
The gain includes the nodes' and the relays' changes. Each figure is the median of the runs' medians, in µs, with the new build's worst run in brackets.

| | Rust | C | Python | `asyncio` |
|---|---|---|---|---|
| Put, back to back | 1,332 to 1,108 (1,184) | 1,318 to 1,111 (1,235) | 1,360 to 1,157 (1,178) | 1,437 to 1,247 (1,316) |
| Get, back to back | 427 to 366 (413) | 442 to 364 (418) | 464 to 392 (443) | 495 to 474 (544) |
| Put, 5 ms apart | 1,710 to 1,490 (1,529) | 1,751 to 1,518 (1,558) | 1,759 to 1,528 (1,542) | 1,809 to 1,653 (1,683) |
| Get, 5 ms apart | 533 to 516 (591) | 556 to 539 (573) | 630 to 612 (646) | 692 to 751 (753) |

**Both targets are missed.** From Rust a put takes 0.83 times as long against a target of 0.6, and a get 0.86 against 0.75. A put takes 740 µs more than a get,
of which the host's sync is about 150. We infer that the rest is five nodes syncing at once on the one disk, and did not trace it.

In the same runs, 64 SQL connections made 10,700 to 14,600 commits a second. The target is 15 times one connection's.

| Times one connection | Lone statements | Closures |
|---|---|---|
| Rust | 15.9, 15.2, 15.7 | 15.1, 14.0, 15.4 |
| C | 16.7, 16.2, 15.8 | 15.1, 14.3, 15.8 |
