# What a write costs a store

## The problem

A lone write cost each store [220 CPU-µs and 7 wake-ups](disk-over-stores.md#the-roofline-of-a-write). At Keyhold a store takes 600 writes and 480 beats a second, so nearly every one of them finds it asleep.

## The roofline

| For each write, in one store | The least | Before | Now |
|---|---|---|---|
| Syncs | 1 | 1 | 1 |
| Packets in and out | 1 and 1 | 1 and 1 | 1 and 1 |
| Wake-ups for the packet and between threads | 1 | About 4 | 1 |
| Wake-ups for the disk | 2: the data, and the flush | 3 | 3 |

A small C program appended 330 bytes to a file of zeros 500 times, in each of these ways. The machine was busy, so these are the quicker of two rounds. Its ext4 had no journal.

| How it appends | CPU-µs | Sleeps |
|---|---|---|
| `pwrite` and `fdatasync` on an open file | 45 | 2 |
| The same as one call, with `RWF_DSYNC` | 46 | 2 |
| A whole block, with `O_DIRECT` and `O_DSYNC` | 28 | 2 |
| An open file, with its change time read before and after | 85 | 3 |
| The same with `O_DIRECT`, opened each time | 86 | 3 |
| **As the store does: opened each time, with its change time read** | 97 | 3 |

So the disk's part alone is about 100 µs of the 220, and the rest was mostly threads waking each other.

## The options

| Option | What it gains | Why |
|---|---|---|
| One log for all of a store's volumes, with one sync | Nothing at this load | 600 syncs a second of 0.3 ms seldom overlap, and the kernel already merges the flushes of those that do. Every byte would be written twice. Not built. |
| Stop reading the change time | 40 µs and one write to the disk | Once the time has been read, the kernel records a new one at the next write. Without a journal, the sync then writes the inode. But only that time shows that an old log was copied over the present one, which its zeros make equally long. We keep the check. |
| `O_DIRECT` | 11 µs, beside that check | It needs the last block of each log in memory. Not built. |
| `io_uring` | Not measured | A sync still goes to a kernel thread, and the platform's filter does not allow it. |
| **The thread that reads a request uses the disk, and answers** | Three wake-ups | Chosen. |

Eight threads wait in the kernel, which wakes one of them. That one runs the shell, lets go of it, runs the last job that came up, and takes the shell again to send the receipt. Other jobs go to the pools as before.
The eighth thread never uses the disk, so a stalled disk still delays no beat. A beat costs two more system calls than it did.

## What it gains

One run of `scripts/bench-copies.py` on a machine of 32 cores gave **160 CPU-µs and 4.1 wake-ups** for a lone write in each store. An earlier build had 213 to 234 and 7 on another such machine.
With 256 callers it is 2.6 µs a write, against 3.6. So the wake-ups are at the roofline but for the inode's, and the CPU is 1.6 times that of the bare append.

Six stores served one group of `three-copies.toml` on a virtual machine of four cores with its own disk, for 8 s. The builds 03412ce1 and 76aff2ec ran in turn. These are the cores that the stores used, beats included.

| The group's writes a second | Before | After | Cores that the machine's host withheld, before and after |
|---|---|---|---|
| 4,300 | 1.43, 1.40, 1.44 | 1.23, 1.23, 1.24 | Up to 0.1, and up to 0.3 |
| 920 | 0.92, 0.90, 0.94 | 0.73, 1.08, 0.97, 0.70 | 0.2, 0.3, 1.2 and 0.5, 1.1, 1.2, 0.4 |

That is a seventh less for the busy group. For the other it is a fifth less where little was withheld, and no gain where much was. The second build also has two small changes in the core, which we did not measure apart.
It looks at a log's last two records before it searches, and each beat moves its volume's timer, which used to ring in vain.

In a profile of the busy group, switching threads is 17% of the stores' time and the kernel's interrupts 7%. No other function has 2%.

## Disks that stall

Two tests run a whole store on a disk that stalls. With every thread for the disk tied up, it still takes links, hears beats and calls an epoch vacant. That test fails if the eighth thread may leave too.
The other found that [one volume could take all the readers](bugs/Z322-a-stalled-volume-took-all-of-a-stores-readers.md).

## The aim of 500 µs a write, which was missed

These are the three stores' CPU-µs for one write of `three-copies.toml`, at scale 0.012 with real stores. Each build ran three times in turn, on a quiet machine of 32 cores.

| Build | CPU-µs a write | Wake-ups |
|---|---|---|
| Release 0.7 | 744, 801, 690 | 17.1, 17.3, 17.1 |
| Only holders get beats, with this release's other changes | 703, 699, 693 | 15.9, 16.0, 15.9 |
| And a thread keeps its job while it reads up to four more links | 694, 711, 741 | 15.8, 15.9, 15.9 |

The last change took a quarter off the pools' 0.1 cores, and nothing off the whole. It was not kept.

## What is left

This is a profile from before the beats were halved, on a busy machine.

| Part | Share |
|---|---|
| `fdatasync`, with its three sleeps | 35% |
| The store's own code and libraries. No function has 3%, and the whole core has 10. | 31% |
| Waiting for a packet, and waking | 14% |
| Sending and receiving | 8% |
| Writing and opening | 5% |

Switching threads is 28% of the time, spread over those rows. So the cost follows the wake-ups, and twelve of the sixteen are fixed: a packet and three sleeps in each of three stores.

- One of those sleeps writes the inode, which ext4 does only if it has no journal, as on these machines. A file system with a journal should save about a tenth. That was not measured in a store.
- The remaining beats are 1.2 wake-ups a write. An owner could send a beat early, in an append's packet, for perhaps 35 µs. It would need a clock for its beats beside its ticks. Not built.
- To keep each log open, and look its name up without opening it, could save 3%, for one more descriptor a volume. Not built.

All three together would leave about 580.
