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

## What still grew with the cell

A trace of the core's turns, and timings of single steps, found four costs that follow the number of records or tips. The timings are of one thread on a busy 32-core machine, with 10,000,000 records of which 400,000 are written.

| Cost | Measured | Now |
|---|---|---|
| A fold beside a snapshot goes into a layer, and only another write to that shard merged it back. After a wave of boots or a drain, nearly every shard kept one for good. | A write's lookup took 203 to 220 ns, against 71 to 118. | Each tick merges 1,024 rows. Reading the layers ahead was tried first, and gained under a tenth. |
| Tips went into layers too, until a checkpoint or a drain had made its own copy. The core then waited for the tips' thread, since it counted the tips each tick. | 24 ms more for 60,000 writes beside a snapshot, and 57 for 150,000 | The tips' thread copies a shard when it first writes to it, which takes 4 ms for them all. The core neither counts nor sweeps while that thread works. |
| Every node deleted its old file of all records at the same moment. | Other syncs waited 27 and 58 ms. | It is cut down 16 MiB at a time. With steps of that order they waited 5 ms. |
| A drain's pace took a fold for 400 ns, and took no account of the load. | A fold beside a snapshot takes 600 to 1,000 ns, and over 2 µs on some machines. At 1,200,000 writes a second a drain of 400,000 tips filled the cores' threads, and writes waited 319 ms, though its pauses had been doubled. | A step folds about 500 tips in place of 2,048. The pauses grow with the voter's load, up to five times. No snapshot of the records is taken during a drain. |

The second row reverses [an earlier choice](large-cells.md#writing-beside-a-snapshot), which rested on an estimate. A copy costs in proportion to the tips, and layers in proportion to the tips times the rate.

Two ideas were dropped. A checkpoint could copy the live tips shard by shard, with no snapshot at all, but it might then hold a tip without its claim or its guards. Huge pages made lookups a tenth faster, and reading a snapshot over twice as slow.

### On separate machines

Five 8-core machines held 9,600,000 dormant records, and sixteen ran the driver with `tenfold.toml`, scaled. A fill took 55 to 71 s, and 400,000 boots took 11 s. Each row is one run of 15 to 26 s, with timers in the core's loop.
The runs of a build shared a cell, so all but the first also folded the tips that the one before had left.

| Build | Writes a second | p99 of a quiet second, ms | Longest wait, ms |
|---|---|---|---|
| Drains paced by load, in steps of 2,048 | 1,600,000, with a power loss and a rejoin | 23 to 85 | 899, in the drain |
| | 800,000, likewise | 11 to 18 | 53, in the drain |
| | 4,000,000 | About 1,000 | 0.5% failed |
| Also steps of about 500, and the trial below | 1,600,000 | 23 to 65 | 90 |
| | 800,000, with a power loss and a rejoin | 15 to 23 | 52, in the drain |
| | Keyhold's fleet, with a rejoin on a link of 50 MB/s, three times | 9 to 13 | 123, 199 and 121, in the drain |

Keyhold's 40,000 tips were too few to be paced. Now every drain among a million records is. With that, the same rejoin on one busy machine had 39 ms, but that does not tell the drain from the slow link.
Two more runs on separate machines did not confirm the gain. Their rejoins had 138 and 182 ms, but the seconds round them had p99s of 26 to 42 ms and waits of up to 128, and the fleet itself was 5 ms late. Minutes later a new cell had 12 ms there, and 0.2 had 16. Whether the machines or the dormant records were to blame is not known.

**At 1,600,000 a second the core's thread was 75% busy, where a cell with no dormant records had about half at 2,000,000.** We took it for the lookups, since each busy record lies on a page of its own. So "Keep a packed copy of a large cell's busy records" was
switched on and off every 4 s within one run. Taking a request went from 870 ns to 790, the thread from 76% to 72%, and the mean of the seconds' p99s from 40 ms to 35. That was too little for a second copy of the state, and it was removed.
The rest of the gap is not traced. The two cells ran in different turns, and only this one had timers. A heap that the fill has left in pieces is the next suspect.

## The rejoin

| Option | Verdict |
|---|---|
| Keep a hash up to date with each change | A plain XOR or sum can be forged by a host that picks contents. A keyed sum or a tree costs every fold, and memory for every record. |
| Give each record the index of its last change | It changes the stored format, and the result would still need a hash. |
| Compare whole shards | The same 87% would be sent. |
| The leader sends a full hash of each small bucket | 80 MB before any record. |
| **The joiner sends 4 bytes for each bucket, and the leader sends what differs with one full hash of the rest** | Chosen. It is 10 MB one way, and by arithmetic 20 MB the other. Nothing is kept between rejoins. |

A host can make hints collide, and gains only a second request. In the shrunk seeds a hint has one bit, and half of the joiners get their own disk, a quarter any log of any node, and a quarter none. The planted bugs `CacheIsTrusted` and `ChangedRecordsForgotten` are caught there.

### Where the time went

The first version took 10.8 s with 10,000,000 records, on one overloaded machine: 5.8 to read the disk, 3.7 to patch and 1.2 for its own checkpoint. We meant to overlap the steps. But that disk reads 2 GB a second, and the time was the processor's.

| Step | Cause | Now |
|---|---|---|
| Reading | One thread put the later files' records into the first file's, and so grew or split nearly every shard. | Eight threads do, each in its own shards. |
| Patching | A hash of each bucket is too short for BLAKE3 to use its vectors. Each side took 3.3 CPU-seconds. | A hint is a plain checksum, and the kept records are hashed in one run. Each side takes 1.5. |
| Memory | Every shard was built again in another thread's heap, which glibc does not fill from the first. | A shard is patched in place. |

Seconds from the restart, with 10,000,000 records. Each row is one run.

| Run | Reading the disk | Patching | Its own checkpoint | Until it votes |
|---|---|---|---|---|
| Before, on one overloaded machine: Keyhold's load, 50 MB/s | 5.8 | 3.7 | 1.2 | 10.8 |
| One busy machine: the driver at Keyhold's rate, down for 8 s, 50 MB/s | 0.9 | 1.0 | 0.8 | 2.8 |
| Separate machines: 1,600,000 writes a second, down for 3 s, no limit on the link | 0.9 | 1.4 | 0.6 | 2.9 |
| The same at 800,000 | 0.9 | 1.5 | 0.5 | 2.8 |
| **Separate machines: Keyhold's fleet, 50 MB/s, down for 40 s** | 0.8 | 1.8 | 0.6 | 3.2 |
| The same, down for 4 s, twice | 0.7, 0.8 | 1.3, 1.4 | 0.5, 0.4 | 2.5, 2.7 |
| The last build, killed within 15 s of the fill's end, down for 60 s | 0.9 | 5.8 | 0.5 | **7.3** |
| The last build, in the same cell, down for 4 s | 0.9 | 1.3 | 0.6 | 2.8 |

In the run of 7.3 s the node's last checkpoint had 9,353,216 records, and the rest were only in its log. That run is also the only one with a whole minute down, but busy volumes are not folded meanwhile, so the length should matter little. Release 0.2 did not run in turn.

The joiner's peak was 1,570 to 2,000 MiB, or 2,670 in the slow run, where it had been up to 3,291. The peak of a whole run is still 2,240 to 2,890 MiB, and comes before any restart. A cell that fills at 150,000 records a second or more grows by a
quarter while it writes its file of all records, and holds that growth in layers and in the changed records too. Taking one snapshot at a time did not lower it, and writing the file in steps four times as large lowered it by little.

Three options were not built. The last is the one that the slow run needs.

| Option | What it would gain, and cost |
|---|---|
| Patch while reading, and write while patching | About a second each. The log would have to take a checkpoint that may never be finished. |
| Keep the old launch's verified files, under new names | The checkpoint's second, and its room on the disk. The new log would rest on files that this launch never wrote or saw synced. |
| Also replay the old log after its checkpoint | The changes since that checkpoint, which are now fetched again with their whole buckets. Two nodes that were killed just after a quick fill lacked 7% of the records, and took 6 s to patch on the slow link. |

## A second reading

A second reading against the promises found no fault of safety, and three lesser ones. A joiner kept its cache beside a whole snapshot from release 0.2. A forged checkpoint could have one file read without end. And once any member could send a snapshot, a late task from one sender's could have been taken for another's with other shards.

No test had put real records, real files and a recovery together, and only tests could run the shrunk seeds. Now `sim --shrunk` does. Its seed 17977 showed that a launch's second claim left no event, if a recovery had ended its first.
