# Spills and merges: segments in the SDK's core

## The problem

A volume lived in memory and ended at 256 MiB. A PIN vault filled at 2.2 million accounts, and a slashing database after 41 hours. Segments give the rest of the state a
place on the disk. This entry is about when those files are written, listed, checked and removed. [The format](../crates/program/sdk/src/format/volume-format.md#segments) has the rules.

## What we chose

| Question | Options | Why |
|---|---|---|
| Where a boot starts after a spill | A new kind of record that names the first log; **an empty checkpoint after the segments** | It costs a spill one more file and two syncs. The walk back, healing, dead files and the stores' rules then need no second case. |
| When a new segment is used | After the ack of a record that lists it; **once it is synced** | No step changes a value, so the list can go with whichever record comes next. Most readers of the replaced segments have ended by then, so one inventory both adds and drops. |
| Who seals and merges | The disk's threads; **two threads of the driver, started at the first job** | A disk over stores answers on its network thread, where a merge's read would wait for itself. The core hands out each piece as a job, so the simulator runs the same code. |
| The first spill | 256 MiB; **128 MiB** | A checkpoint's snapshot can double a table, and a backlog adds 64 MiB twice. At 256 MiB that passes 512. |
| A standby's table after a spill | Freeze it as the owner did; **load afresh** | A boot then never has a frozen table. Just after a spill the log is at its shortest. |
| Hashing at a boot | Batches that the core picks; **one operation, which the disk may leave unfinished** | The directory remembers each file's inode and change time. So a standby's next look reads only new or changed files, and the core keeps no such state. |
| Slowing writes | Sleep by the number of runs, as the prototype did; **bytes merged earn bytes logged** | It needs no clock, but for a limit on the wait. Each write waits for about a piece, at the disk's own pace. |
| A full disk | End the instance with `io`, as a small volume does; **refuse the write, and go on** | A large volume takes long to boot, and its merges are what frees room. |

## A full disk

A deletion frees nothing until it has been logged, spilled and merged. The reserve for that is two tables, and a segment for each run and four more. A directory holds it
as a file, since `fstatvfs` shows no quota, and others can take what it reports. A write that finds the disk full cuts the file and tries again. While the file is short, the
directory reports only what it holds as room, so the core's one rule refuses growth. With copies the same rule works on the quota.

`kv` was filled with values of 200 KB under random keys until `too_large`. A twentieth of the keys was deleted and it was filled again, and after a restart the same was done with half of them.

| Disk | MB of values at each of the three refusals |
|---|---|
| tmpfs of 600 MiB | 520, 520, 520 |
| ext4 on an image of 750 MiB | 589, 586, 596 |
| XFS and Btrfs on such an image | About 567, and 562 to 574 |
| A Btrfs quota of 600 MiB | About 520 |

## What went wrong on the way

- **Spills that never ended.** Inventories count toward a log's size, since merges can write thousands with no write between. In a scale model one inventory was larger than a table, so each spill
  called for the next. An inventory now counts as at most a sixteenth of a table.
- **A deletion that freed nothing.** The table spilled early only when no room at all was spare. With a few bytes spare, writes were refused and the deletions stayed in memory. The core now remembers the write that it refused.
- **A second one.** The inventories of the merge that freed the room took as much in the log. A full volume now spills those away too.
- **A third.** `too_large` was said before the replaced logs were gone, and before the disk had been asked again. It now waits for both, and says `unavailable` until then.
- **Btrfs could not shrink the reserve.** Cutting a file inside a block writes that block, and failed with `EDQUOT`, which ended the instance with 75 MiB of reserve unspent. Cutting inside an extent frees nothing.
  Every size is now a multiple of a power of two, and a reserve that cannot be cut is removed.
- **A close waited for itself.** No merge began once a close had, and the last writes were waiting for merges.
- **The first spill refused writes in the room that a checkpoint had needed.** The frozen table counted in full while it was written, and the reserve came on top. The reserve now lends to that spill.
- **A boot could not take over from a busy merger.** A segment of the head had often gone before it was hashed, so no look was whole and none earned a fence. One that the boot has seen and that has since vanished now
  stops a claim, and stops a fence until a later head has dropped it ([Z200](bugs/Z200-a-refused-boot-fences-a-large-volumes-owner.md)). A damaged one, or one that never came, stops both.

## Checks

The SDK's seeded tests play five launches each against a model, with kills, power cuts, failed syncs and predecessors that wake. Half of the seeds run on a disk with no key, which deletes whatever is dead.
The simulator plays its usual faults on volumes that spill every few writes, and damages their segments. It catches six planted bugs: a segment removed before the ack, or under a reader; a mark that
passes an unfinished segment; damage reported by a fenced owner; a boot that checks no segment; and a replay that forgets deletions.

A sweep of 900 further seeds called five boots stale. The fault was the simulator's: a boot whose segment was damaged straight after its claim had no content in the history, which the
checker took for an empty volume. The simulator now reads such a state from its own archive of segments, and 1,000 seeds passed.

## What it costs

`cargo bench -p tallyguard --bench one_volume -- spilled-10000` loads 10 GB of 116-byte records in order, in transactions of 1,000 with four in flight. It then updates four fifths of them, spread evenly over
the keys, reads from 32 threads, and scans. Every answer is checked. This is one run of the dev profile, on tmpfs, with five real nodes, on a machine whose load was 120 to 220 on 32 cores.
So the rates say little, and the other columns are what it shows. Files include the reserve, and bytes written include the log's zeros.

| | A second | Memory, MiB | Files, to the data | Bytes written, to those put |
|---|---|---|---|---|
| Load | 240,000 | 191 | 1.16 | 3.4 |
| Updates | 90,000 | 196 | 1.83 | 7.5 |
| Uneven reads | 5,700 | 344 | 1.71 | |
| A scan | 1,095,000 | 343 | 2.19 | |

The scan began in the middle of a merge into the oldest run, and kept all that this replaced. A boot took 2.95 s where reading the files took 1.13 s, and 0.15 s with `--check-later`.
Five standbys took over in 237, 47, 65, 460 and 194 ms, each from an owner that had just been writing flat out.

A profile of the load and the updates put the caller's thread at three times the CPU of the merge's. A load in order writes each byte to the log, to the zeros ahead of it, and to one segment.
Leaving the zeros out for appends of 64 KiB and more would save one of those, but its cost in syncs has not been measured.

With copies, random rewrites through the mount ran at about 45 MB/s, with no thread near a full core. The likely bound is the one merge lane, which waits for each span of 256 KiB that it reads from a store.
Merges now [read ahead](fast-reads.md), and [the room that they take](room-of-large-volumes.md) has been cut since this run.
