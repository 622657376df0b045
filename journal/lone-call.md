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

## The first result

cda02ae and 3e28f7bb ran in turn, three times, on one 32-core machine whose host withheld 1 to 10 s of CPU from each run, and 69 s from the last.
The gain includes the nodes' and the relays' changes. Each figure is the median of the runs' medians, in µs, with the new build's worst run in brackets.

| | Rust | C | Python | `asyncio` |
|---|---|---|---|---|
| Put, back to back | 1,332 to 1,108 (1,184) | 1,318 to 1,111 (1,235) | 1,360 to 1,157 (1,178) | 1,437 to 1,247 (1,316) |
| Get, back to back | 427 to 366 (413) | 442 to 364 (418) | 464 to 392 (443) | 495 to 474 (544) |
| Put, 5 ms apart | 1,710 to 1,490 (1,529) | 1,751 to 1,518 (1,558) | 1,759 to 1,528 (1,542) | 1,809 to 1,653 (1,683) |
| Get, 5 ms apart | 533 to 516 (591) | 556 to 539 (573) | 630 to 612 (646) | 692 to 751 (753) |

**Both targets were missed.** From Rust a put takes 0.83 times as long against a target of 0.6, and a get 0.86 against 0.75. A put takes 740 µs more than a get,
of which the host's sync is about 150. The next section traces the rest.

In the same runs, 64 SQL connections made 10,700 to 14,600 commits a second. The target is 15 times one connection's.

| Times one connection | Lone statements | Closures |
|---|---|---|
| Rust | 15.9, 15.2, 15.7 | 15.1, 14.0, 15.4 |
| C | 16.7, 16.2, 15.8 | 15.1, 14.3, 15.8 |

## The trace

`perf record -e raw_syscalls:sys_exit` followed every thread of a `dev` mesh on a quiet machine of 32 virtual AMD cores. These are the median
put and get of 50, in µs. Tracing added about 40 to the put and 120 to the get. `dev` has no gateway, which would add as much as the agent does.

| Stage | The least that it can take | Put | Get |
|---|---|---|---|
| From the call to the host's write, or to the send | 10 | 55 | 30 |
| The host's sync, its checks, and the send | A write and a flush: 160 | 309 | |
| Through the agent, to the coordinator's read | 20 | 59 | 94 |
| To the second voter's read | 25 | 155 | 141 |
| To the end of the third log's sync | A write and a flush: 170, if each had its own disk | 351 | |
| To the coordinator's read of the votes | 20 | 122 | 115 |
| To its reply | 10 | 40 | 86 |
| Through the agent, to the caller | 20 | 107 | 89 |
| All | 435, and 105 for a get | 1,198 | 555 |

The least for a hop is our split of the 94 µs that a whole get takes when no thread sleeps.

- **Half of a put and nearly all of a get is threads that have just woken.** The wake-up itself is the 6 µs that we had measured. But the thread then runs
  its whole turn about four times as slowly, which we put down to cold caches. A node's profile is flat: no function has 3% of it.
- **This kernel puts a woken thread on its waker's core,** so the nodes partly run in series. Real-time priority turns that off, and so misled our first trace.
- **The other half is the one disk.** Five logs write at once, and a flush that arrives during another waits for it. No sync grows a file.

## What each change gains

a19a4680 and 72afce0f have each variant behind a setting, and `trial.sh` runs them in turn on one mesh. Figures are medians in µs of calls
made back to back, and one setting's puts vary by up to 90. The processor time is that of all processes, with about 0.2 of a core that the trial's mesh uses when idle.

| | Put | Its processor time | Get | Its processor time | Kept |
|---|---|---|---|---|---|
| One coordinator, and five voters | 1,188 | 1,970 | 430 | 720 | |
| Three voters at once, and the others later. The next rows vary this one. | 1,067, 1,156 | 1,430 | 375, 370 | 550 | For reads |
| The caller makes its own sync | 1,021 | 1,390 | | | No |
| A node's main thread makes its log's sync | 989 | 1,140 | | | No |
| Both | 1,006 | 1,240 | | | No |
| The disk's thread polls for work | 1,037 | 1,980 | | | No |
| The caller polls | 1,068 | 2,280 | 367 | 850 | |
| The same, and never yields | 1,323 | 3,080 | 397 | 940 | No |
| The nodes poll | 863 | 4,610 | 170 | 1,360 | |
| Nodes, agent and caller always poll for 2 ms | 693 | 4,010 | 94 | 1,180 | |
| The same with five voters | 816 | 6,340 | 104 | 1,180 | |
| *A second machine, with `BusyPoll`, and five voters for a put:* nobody polls | 1,157 | 1,920 | 369 | 500 | |
| The nodes | 978 | 4,780 | 196 | 780 | Yes |
| Also the agent | 953 | 5,420 | 108 | 610 | Yes |
| **Also the caller** | 871 | 5,580 | 106 | 750 | Yes |
| Also three voters for a put | 847 | 3,780 | | | No |

We expected the hand-offs to the disk's and the log's threads to matter. Together they are within the noise, and without them a disk that hangs would hang a call or a node.

**Polling buys time with processor time,** so `BusyPoll` does it only where the cores would be idle and the gain is large:

- The thread's waits must mostly have ended within 1.5 ms. An idle cell never polls, and neither does a host that is far from its cell.
- No round or relay may have had eight requests in hand in the last 100 ms. A loaded cell shares its wake-ups, and pays nothing.
- The process must have four cores, and the machine at most half that many runnable threads. We thought of inferring a busy machine from slow yields, but the kernel says so directly.

| All processes on | Put, asleep and polling | Get, likewise |
|---|---|---|
| 4 cores | 1,094 and 1,152 | 332 and 302 |
| 8 cores | 1,080 and 918 | 314 and 206 |
| 16 cores | 1,171 and 843 | 340 and 115 |

A voter now also sleeps through its own sync, since its log's thread sends the vote. That came after these trials, and was not timed by itself.
Calls that are 5 ms apart gain little, since the voters have gone back to sleep.

**Three voters for a lone put** saved 65 µs on average over eight pairs of settings, and up to a third of the processor time. Two copies of each write
would then be up to 10 ms late in a quiet cell too, and a slow voter would cost it 1 to 4 ms. We kept five.

## Ruled out

- **Syncing on the host while the mesh votes.** After a crash the mesh may hold a digest that the disk lacks. A boot cannot tell that from a host that has
  dropped an acked write, so it must either brick the volume or accept a rollback. Only a mesh that stored the data could do better.
- **Direct I/O for large appends.** The table has median µs, and then the mean. It would save a tenth of a 1 MB put, less the cost of an aligned copy.

| Append and sync | 4 KiB | 52 KiB | 200 KiB | 1 MiB |
|---|---|---|---|---|
| Past the end, as the SDK does from 256 KiB | 264, 279 | 359, 362 | 394, 409 | 874, 853 |
| With zeros ahead, as it does below that | 161, 186 | 219, 280 | 255, 401 | 826, 930 |
| Direct, past the end | 242, 254 | 299, 303 | 360, 358 | 655, 681 |
| Direct, into room from `fallocate` | 233, 246 | 291, 294 | 323, 323 | 597, 573 |

## Other sizes and interfaces

`scripts/bench-bindings --only sizes` times puts, gets, commits and queries of 8 bytes to 1 MB. The worst gap was SQL under `asyncio`: on a busy machine it took 240 to 400 µs more than
Python's blocking call, up to 50 kB. The call woke one thread to start it and another to wait for it. Now the waiter starts a lone call itself.
In turn on that machine, that saved a commit about 200 µs and a query about 100, or a quarter to a half of the gap. With every process on one core it saved nothing, so the rest is Python's own work.

## Against release 0.4

cda02ae and 8485d528 ran `scripts/bench-bindings --only lone --only sizes` in turn, three times, with `ROUNDS = 10`. The old tree was given the new scripts and Python worker.
The machine had 32 virtual AMD cores, and its host withheld at most 0.2 s from a run. Its bare sync took 151 to 195 µs. The gain includes every other change of the release.
Each figure is the median of the runs' medians, in µs, with the new build's worst run in brackets.

| 100 bytes | Rust | C | Python | `asyncio` |
|---|---|---|---|---|
| Put, back to back | 1,684 to 879 (986) | 1,681 to 859 (977) | 1,737 to 919 (989) | 1,799 to 1,089 (1,196) |
| Get, back to back | 496 to 88 (91) | 489 to 91 (91) | 513 to 92 (99) | 563 to 200 (226) |
| Put, 5 ms apart | 2,149 to 1,770 (1,818) | 2,183 to 1,793 (1,798) | 2,324 to 1,894 (1,920) | 2,379 to 2,075 (2,128) |
| Get, 5 ms apart | 702 to 602 (634) | 716 to 654 (661) | 769 to 733 (746) | 836 to 849 (905) |

| From Rust, back to back | 8 bytes | 3 kB | 50 kB | 1 MB |
|---|---|---|---|---|
| Put | 1,589 to 1,000 | 1,519 to 948 | 1,626 to 1,034 | 3,787 to 3,231 |
| Get | 471 to 86 | 496 to 88 | 453 to 94 | 478 to 249 |
| SQL commit | 2,614 to 964 | 2,655 to 1,015 | 3,043 to 1,312 | 9,375 to 7,054 |

- **Back to back, a get meets its target of 0.75,** at 0.18 to 0.19, or 0.36 under `asyncio`.
- **A put is at its target of 0.6.** It is 0.51 to 0.53 in the first table, but 0.62 to 0.64 in the second up to 50 kB, so the machine's drift is as large as the margin. `asyncio` has 0.61, and 1 MB has 0.85.
- **Calls 5 ms apart miss both,** at 0.81 to 0.87 and 0.86 to 1.02. Every thread starts cold, and each sync also writes an inode.
- `asyncio` is still the worst gap: 110 to 210 µs for keys and values, and about 230 for SQL. Its loop and the link's thread sleep where a blocked caller polls.

In the same runs, `cargo bench --bench https_limiter -- 2` gave these thousands of guesses a second. The target is half of the rate with no volume.

| Guesses | No volume | The limiter | Ratio |
|---|---|---|---|
| Wrong, even | 41.8, 37.3, 38.0 | 23.8, 20.8, 19.4 | 0.57, 0.56, 0.51: **met** |
| Wrong, uneven | 39.6, 39.7, 35.8 | 20.7, 18.7, 19.4 | 0.52, 0.47, 0.54 |
| Wrong, one account | 41.6, 39.6, 36.4 | 15.1, 11.4, 13.7 | 0.36, 0.29, 0.38: **missed** |
| 90% right, even | 42.6, 33.4, 38.1 | 14.5, 11.8, 13.3 | 0.34, 0.35, 0.35: **missed** |

Part of the rise since [the first runs](https-services.md) is a slower bare server on this machine. In single runs of the trial, polling gained the limiter nothing. Three voters and no beat in the agent each gained about 5%.
