# Dormant records

## The problem

In release 0.2 two things cost in proportion to records that nobody touched. Every checkpoint wrote them all, and a restarted node fetched them all, which took 18 to 23 s for 10,000,000 on a link of 50 MB/s.

Checkpoints and folding were the suspects for a slow `node` stage too. [That guess was mostly wrong](write-path.md#the-trace). Folding, sweeping and draining go through the tips, and never visited a dormant record.
The real cost was on disk. A large checkpoint came seldom, so the log between two outgrew the 16 segments that are used again, and most segments were first filled with zeros.

## Checkpoints

Only the last option was built. The others were ruled out by arithmetic.

| Option | Verdict |
|---|---|
| Write only the shards that changed | 40,000 random changes touch 87% of the 19,500 shards. |
| A base, and all changes since it in each checkpoint | Either checkpoints come ever more seldom while a cell grows, or each rewrites up to a quarter of the cell. |
| One file for each checkpoint's changes, and a new base when they add up to the old one | A steady set of busy volumes would still rewrite the base every few minutes. |
| **Up to 65,536 changed records in the checkpoint, and the rest in files that take in their smaller neighbours** | Chosen. A steady set never reaches the base. |

A snapshot of the records touches every shard on the core's thread. So the core keeps the changed records in a small map of their own, and takes that snapshot only once there are 65,536. Files are merged from the snapshot, and never read back from the host's disk.
Below level 3 a checkpoint stays whole, so that a node can go back to 0.2.

One node, over 90 s at 200,000 writes a second to 40,000 volumes, beside 1,000,000 dormant ones. The two ran at once on one busy machine, so their waits say nothing. The second build also has most of this release's other changes.

| | Release 0.2 | With files of records |
|---|---|---|
| Segments written | 1,235 MB | 1,249 MB |
| Zeros written | 965 MB | 0 |
| Checkpoints written | 203 MB | 55 MB |
| All five directories at the end | 1,665 MiB | 1,065 MiB |
| The core's thread | 22.9 CPU-s | 25.4 CPU-s |
| Peak memory | 269 MiB | 325 MiB |

The rises in the last two rows are not traced. With 10,000,000 records a checkpoint was 3 to 7 MB, where a whole one is 940.

## The rejoin

| Option | Verdict |
|---|---|
| Keep a hash up to date with each change | A plain XOR or sum can be forged by a host that picks contents. A keyed sum or a tree costs every fold, and memory for every record. |
| Give each record the index of its last change | It changes the stored format, and the result would still need a hash. |
| Compare whole shards | The same 87% would be sent. |
| The leader sends a full hash of each small bucket | 80 MB before any record. |
| **The joiner sends 4 bytes for each bucket, and the leader sends what differs with one full hash of the rest** | Chosen. It is 10 MB one way, and by arithmetic 20 MB the other. Nothing is kept between rejoins. |

A host can make hints collide, and gains only a second request. In the shrunk seeds a hint has one bit, and half of the joiners get their own disk, a quarter any log of any node, and a quarter none. The planted bugs `CacheIsTrusted` and `ChangedRecordsForgotten` are caught there.

Seconds from the restart, with 10,000,000 records. Each row is one run of [`rejoin.toml`](../workloads/rejoin.toml), changed as it says, with all five nodes, the relays and the fleet on one 32-core machine.

| Run | Reading the disk | Patching | Its own checkpoint | Until it votes |
|---|---|---|---|---|
| Files in memory, 100,000 writes a second, down for 10 s, 50 MB/s | 0.4 | 2.7 | 1.1 | 4.2 |
| One shared disk, no load and no limit on the link | 2.5 | 2.2 | 1.0 | 5.6 |
| One shared disk, the workload unchanged | 5.8 | 3.7 | 1.2 | 10.8 |

**The aim of 5 s is missed in the run that counts.** That machine was overloaded, with a p99 of 119 ms, and no run has had a machine for each node. The link is no longer the limit, since patching takes nearly as long with no limit on it.
The log is written with direct I/O, so the old disk is read cold, and the three steps run one after another. Two fixes remain untried: patching each part as soon as it has been read, and writing each as soon as it is patched. Either could hide one step behind another.

The largest node took 2,626 and 3,291 MiB in those runs, against 1,865 before, although each part replaces its cached shards as it is finished. We suspect that the allocator does not hand one thread's freed memory to another.
