# The SDK's disk over stores

## The problem

With copies, a volume's core keeps its one interface to a disk, and [`copies`](../crates/program/sdk/src/copies/mod.rs) implements that over three to six stores. It is on the path of every write.
It must also boot from stores of which any one may be silent or wrong, and tell a standby when to take over.

## What we chose

| Question | Options | Why |
|---|---|---|
| Which store a boot reads | The nearest, and the next after a timer; **all that have given receipts, and the first right copy wins** | A store that drips its bytes beats any timer. The race has none, and only the winner is hashed. It costs up to three times a boot's bytes, which are one table and its logs. |
| When the core sees a file | As it arrives; **once it is whole and has led to the head** | Otherwise one store's junk is the core's `corrupt`. A later head reuses what was checked. |
| When a listing fails | After a timer; **only on the stores' answers** | With a timer and a moving head, slow stores never answer in time. The boot's own timeout is the only one, and arriving bytes excuse it. |
| Who reads the receipts | A thread for the stores; **the poll of the link to the agent** | A blocked caller then sends, reads the receipts and reads the ack itself. |
| Who sends beats | That poll's thread; **a thread of their own** | The first can wait for the volume's lock, so a long transaction would lose the volume. |
| How an owner knows that it reaches a store | An echo of each beat; **its link is up** | An echo doubles an idle volume's packets. TCP ends a silent link after 3 s, which delays only the takeover from an owner that still reaches most stores. |
| A standby | It follows the log; **it holds nothing, and asks for no ticks** | With segments a boot reads little, and a fleet has two standbys for each volume. |
| After a cell's outage | Wait for the owner's next resend; **the store says `Missed`** | The owner's pause grows to 2 s, and a store allows half a second. Every busy volume would have changed hands. |

## The roofline of a write

One caller, with values of 200 bytes. The counts are by `strace -c` over about 1,000 writes.

| For each write | The least | One copy | Three copies |
|---|---|---|---|
| Syncs before the advance | 3, side by side | 1 | 3, side by side |
| Messages between the program and stores | 6 | 0 | 6, since a store sends `Taken` and its receipt together |
| The program's sends and receives | 4 and 4 | 1 and 1 | 4.05 and 3.96 |
| All of the program's system calls | 11, with three polls | 22 | 18 |
| One store's system calls | 5: a poll, a receive, a write, a sync and a send | | 17 |

So syncs and messages are at the roofline, and the program makes fewer calls than with one copy, whose checks for damage are gone. What is left is in the store: five calls hand the write to a disk
thread and back, and six look at the file's place. The wait can be no less than one copy's and a round trip between zones.

`scripts/bench-copies.py` times this. These are three runs of 3 s each, of a release build on a quiet machine of 32 cores, with a `dev` mesh of five nodes. The host withheld at most 0.2 s of CPU in a run.
All stores and nodes share one real disk, and no time passes between zones.

| On the disk | Writes a second | p50, µs | p99.9, µs | The three stores' CPU-µs a write |
|---|---|---|---|---|
| One copy, one caller | 984, 973, 920 | 995, 1,005, 1,060 | 2,256, 2,274, 2,703 | |
| Three copies, one caller | 883, 808, 770 | 1,105, 1,214, 1,275 | 2,516, 2,545, 2,820 | 640, 668, 703 |
| The same, with the local store frozen | 804, 859, 849 | 1,223, 1,141, 1,164 | 2,643, 4,315, 2,538 | 475, 429, 442 |
| One copy, 256 callers | 138,850, 136,991, 127,397 | 1,754, 1,793, 1,901 | 4,844, 5,093, 5,274 | |
| Three copies, 256 callers | 97,224, 94,932, 91,476 | 2,476, 2,522, 2,642 | 6,559, 6,376, 6,701 | 10.6, 10.7, 10.9 |

Copies add 0.11 to 0.22 ms to a lone write. With the files in memory they add 0.16 to 0.19 ms, and 256 callers get 199,000 to 211,000 writes a second against 211,000 to 238,000. So most of their loss on the
disk is three stores sharing it. The program sleeps 0.03 times a write, against 4.1 with one copy. Its CPU is about its wait in both, since a lone caller polls.

The stores are far from their roofline. A lone write costs each about 220 CPU-µs and 7 wake-ups, or 147 and 5 with the files in memory, where 2 wake-ups would do. [That has since been tuned](store-threads.md).

The rest of this page is of a dev build, with the files in memory, on 32 cores that had a load of 240 to 270 from other work. There nothing polls, and a write cost the program 149 to 214 CPU-µs against 115.

The link's thread often holds the poll for the third receipt when the next call begins, and then reads for that call too. The commit "Have a blocked caller wait for the pump, and then read for itself" cut
the program's wake-ups from 4.8, 4.8, 4.4 and 5.5 to 4.2, 4.2, 3.8 and 4.2, in alternate runs. Neither the wait nor the CPU changed by more than the noise, and it makes every caller wait on one more lock, so we took it out again.

## Takeovers

The script timed five of each, from the fault to the successor's first ack. The owner's own store was frozen with it.

| The owner | ms |
|---|---|
| Is frozen | 801 to 935 |
| Is killed, with 30 MB in its logs | 1,015 to 1,170 |
| Closes its volume | 16 to 34 |

Outages of the cell of 1.5, 3 and 5 s, with a write waiting, started none. In another run a volume of 300 MB passed from a killed host in 1.25 s, and its owner's memory had peaked at 105 MiB.

## What the simulator found

`tallyguard sim --copies` runs the real cores of the SDK and the stores. Its mesh is one record, since a real cell would cost most of each seed and is checked by the other seeds. It catches 13 planted bugs of the
SDK's and 6 of the store's. It found these, and none lost a write that the mesh still had:

- **A boot timed out while its files were arriving**, because a listing is one operation.
- **An owner stalled for good.** Two zones filed a segment, and lost it one after the other before a record listed it. No store mends such a file, and the owner's beats kept standbys out. It now keeps the file until that record has its receipts.
- **A sound block was called damaged**, when stores that had just started each gave no bytes. That verdict now waits for the read's timeout.
- **Two spares vouched for a head that a recovery had gone back to**, although all three homes were frozen. A frozen store now cancels its zone, and spares alone wait for their homes. They do not wait for a home that cannot be reached.

A real run found one more. A store whose directory was deleted just as it started held the dead directory for good.

The simulator cannot wait inside a read. So merges and calls take their blocks straight from the stores' disks, and a sample of the calls' reads is made again over the links.
