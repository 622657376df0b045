# A cell that lives for years

## The problem

Records are never deleted, so a cell only grows. In release 0.1 a rejoin took 0.9 s at 4,000,000 records and 6.6 s at 6,000,000, and never ended at 8,000,000.
Three ordinary restarts then closed the cell. Under load a joiner fetched snapshot after snapshot, and growth alone caused elections, with waits of up to 474 ms.

Each cause was a step whose cost grew with the cell, or a limit that did not.

| Cause | Now |
|---|---|
| One hash index, rehashed whole as it grew and rebuilt after each snapshot, on the core's thread | Linear hashing over shards of about 512 records. A snapshot's shards are indexed as they are decoded, on other threads. |
| A snapshot was one message, of at most 1 GiB, with every heartbeat queued behind it | Parts of about 1 MB, under a window |
| The leader kept 24 MiB of log, whoever needed more | For a linked member it keeps up to a snapshot's worth more. Beyond that another snapshot is cheaper. |
| A learner had 10 s to catch up | It has 30 µs more for each record. |
| A checkpoint was one frame, held in memory twice | It is sealed and written 4 MiB at a time. |

The parts are made in the state machine and not in the link. So tests without sockets can slow them down and lose them, and the link's threads for large messages serve unchanged.

## Writing beside a snapshot

Copy-on-write pages looked sufficient, and are not. Writes fall at random, so after a clone the first few thousand touch every page. By our estimate a million tips at 400,000 writes a second
would be copied whole within 30 ms, on all nodes at once. Smaller pages only move the cost into counting references. So a write to a shared shard goes into a small layer on top of it,
and later writes each merge three rows back.

That has a price too. With a million tips, a write costs 200 ns, 450 to 750 ns beside a snapshot, and 1,000 to 1,800 ns while large layers are merged. So the tips
are [now copied on write after all](dormant-records.md#what-still-grew-with-the-cell), on a thread of their own, and only records use layers.

## The table inside a shard

Nanoseconds to raise a tip and to read a record, on a busy shared machine. Batches of 400 are drawn from a Zipf distribution of 0.8, with the L2 cache flushed between them.

| Table | 40,000 volumes | 200,000 volumes | Commit |
|---|---|---|---|
| Dense rows, indexed by `hashbrown` | 75, 100 | 120, 158 | d1acdfe |
| Whole rows probed linearly | 80, 97 | 111, 136 | 59e951b |
| Dense rows and our own index; the prefetch reads both ends of a row | 68, 120 | 100, 172 | |
| **The same; the prefetch reads every line** | 50, 70 | 65, 95 | 18db487 |

The second was built for 10,000,000 records, where it cut a write's lookups from 330 ns to 215. We had measured only that size. On real machines at 2,000,000 writes a second to 40,000 volumes
it took the core's thread from 0.53 of a core to between 0.7 and 0.9, because a hit probes about three large slots. The third assumed that the processor would fetch the line between two that were read, and the timings say that it does not.

Tables that grow leave holes in the heap, and glibc's `malloc` walks a list of their sizes. That took 18% of the core's thread when tables grew by an eighth, and takes about 10% with four sizes to each doubling.
mimalloc made lookups a fifth faster, but took 2,712 MiB for 10,000,000 records in place of 1,703 and decoded them in 3.8 s in place of 1.5, so it was left out. Pages of one size would leave no holes, and have not been tried.

## The drain

A change of voters puts every tip into the log. The first version sent the next 2,048 as soon as the last were applied. With 10,000,000 records and a million tips at 400,000 writes a second,
the cores were 70% busy before the drain and 100% from its start. The cell fell into an overload that it had not left 35 s later, with 18 elections and almost no acks.
Voters now start at evenly spaced shards, so that each finds most tips already folded, and rest after each step for about four times what it cost.

With that, the quicker table and a bound on the requests that the core takes in one turn, the same workload acked all 24,000,000 writes (c538955, one run). The three changes were not measured apart.
The cores were about 63% busy, and 80 to 95% for three seconds of each drain. By their CPU time, a joiner took about 2.5 s to fetch the snapshot, 2 s to write it, and 4 s for the swap.
The slower rejoin took 10.06 s in all.

On separate machines the fleet kept time, and every wait over 50 ms fell in the first half second of a drain. Each row is the longest wait of a whole run, with two restarts.

| The start of a drain | Longest wait |
|---|---|
| The first 24 steps are not paced, and the tips are copied meanwhile | 105 ms, 107 ms |
| Every step is paced, and a turn applies a bounded number of entries (a811b27) | 65 ms |
| **Also, the copy takes only each shard's rows, and the steps wait for it** | 36 ms, 24 ms, 36 ms |

The old copy rebuilt each shard, which copied its rows three times and indexed them again. The changes within a row of the table were not measured apart.

## A joiner that never caught up

The first run on five machines, with 7,000,000 records and imports still arriving, had a seat that never healed. Its node fetched a snapshot every 10 s, and exited saying that a newer member held its seat. The term rose as often.
We suspected the checks for a stalled disk and for an unreached leader. Timers in the main loop showed that neither had any part.

The snapshot took 9 s there, against 2.5 s on one machine, and tens of megabytes of entries piled up behind it. Raft's window was 512 messages of 256 KiB, so the leader encoded them all in one turn, of 60 to 300 ms.
A link closes when 16 MiB is queued on it. The leader then evicted the learner that it could not reach, and told it to exit. The long turns caused the elections. On one machine the backlog had stayed under the link's limit.

| Fault | Fix |
|---|---|
| Two limits were chosen apart, and the sender's was eight times the link's | The window is 4 MiB, and the link's limit is defined from it. |
| A learner counts as unhealthy from its admission, so 300 ms of silence, or a switch to its second link, evicted it at once | It is evicted early only if another launch wants its seat, or if it has no link at all. |
| A turn applied every committed entry. Filling a cell at 250,000 records a second gave turns of up to 77 ms, and an election. | A turn applies about 256 KiB. |

One of four later fills, at about 300,000 records a second, still saw the term rise by two. Its trace was lost. Followers on that network also began campaigns now and then with no long turn on any node, which the pre-vote turned down, so we suspect stalled links.

## What bounds a rejoin

A joiner votes about 1 s after its last part arrives, or 4 s if imports have been arriving throughout. The checkpoint is 0.6 to 1.5 s of that. The rest of the time is the transfer, which ran at the speed of one plain TCP stream between the same machines.

| Option | Why it has not been built |
|---|---|
| Write the checkpoint while the parts arrive | It saves about 1 s of 4 on a fast link, and 1 s of 20 on a slow one. |
| Encode records more tightly, or compress the parts | 64 of a record's 95 bytes are random, so it saves a quarter at most. |
| Fetch from several voters | It helps only if the limit is not the joiner's own link, which we did not measure. |
| Start from the old launch's checkpoint, fetch what has changed, and check a hash of the whole | It has been built since: see [dormant records](dormant-records.md#the-rejoin). |

## The limit

| Option | Why not, or why |
|---|---|
| Each node refuses when its own memory is short | Nodes would decide one entry differently, and a host controls what memory seems free. |
| A constant | It cannot fit both a small machine and a large one, and no quick test reaches it. |
| **A number in the replicated state, which an order sets, under a constant** | Every member decides alike. |

Imports pass the limit, since the volume has already left its old cell, and a refusal would strand it. Exports do too, since moving is the remedy for a volume that was refused.

## Filling a cell for a measurement

Tombstones are quick to make, but a fifth of a live record's size in a snapshot. Real claims run at about 12,000 a second on one machine, with their handshakes. So the benchmark imports live records from a cell
that exists only on paper. That showed that an idle cell took only 30,000 moved volumes a second, because admin requests had a twentieth of the core's time even when nothing else wanted it. It now takes 135,000.

That later fell to 45,000, with every node idle. We took it for a cost of the new records' files. But the limits on floods read a link at 16 KiB in 20 ms until it had brought something useful, and a batch is 130 KB.
Real moves were as slow, and boots were not affected. A link's first long envelope is now free, and a cell fills at 150,000 a second.

## Whole snapshots at full load

These runs are from before a node could rejoin from its old disk.

The aims are that a restarted node votes within 10 s, and that growth causes no election and no wait over 50 ms, with
10,000,000 records, 1,000,000 of them active, and 400,000 writes a second.

These are three runs of a release build, with timers added to the node's main loop. The five nodes each had an 8-core
AMD EPYC virtual machine, and 20 machines of 4 cores each ran a gateway and a part of [the benchmark](../docs/operate/benchmark.md), with
modelled host disks. The workload was [`long-lived.toml`](../workloads/long-lived.toml), with the length and growth
below and 2 s of warm-up. The dormant volumes were added beforehand, and a script killed the nodes.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Length | 62 s | 62 s | 48 s |
| Records, growing from 9,500,000 to | 10,000,000 | 10,000,000 | 11,000,000 |
| Wait: p99, longest | 8.0 ms, 36 ms | 8.0 ms, 24 ms | 11.7 ms, 36 ms |
| Failed writes | 0 | 0 | 0 |
| Elections under load, beyond the killed leader's | 0 | 0 | 0 |

Each run restarted the leader and a follower. The network between the machines was uneven, and the time to rejoin follows
the speed of the link from the leader, because the snapshot is about 950 MB.

| Link, measured with one TCP stream | Node | Until it votes | Until the change of voters ends |
|---|---|---|---|
| 310 to 390 MB/s | The follower of runs 1 and 2 | 4.1 s, 3.8 s | 7.4 s, 7.2 s |
| 83 MB/s | The follower of run 3 | 12.8 s | 17.8 s |
| About 50 MB/s | The leader of runs 1, 2 and 3 | 20.9 s, 18.2 s, 22.5 s | 24.2 s, 21.5 s, 27.9 s |

So the aim of 10 s is met on the fast links and missed on the slow ones. By these figures it takes about 110 MB a second,
so give a cell of this size links of 2 Gbit/s or more.

Run 2 had two elections before its load began, and their cause is not known. The cell was then being filled at about
300,000 records a second, ten times what it takes while programs are writing.

One run had five nodes and the benchmark's fleet on one busy 32-core AMD EPYC virtual machine, with the nodes' logs on a
file system in memory. It was `long-lived.toml` with 16,000,000 records, 2,000 active volumes and 2,000 writes a second.
The slower rejoin was complete in 3.6 s, the longest wait was 21 ms, and no write failed.
