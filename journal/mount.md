# A mounted directory

Only programs that were written for the SDK were protected. Redis ran with its data in plain text and was rolled back, and
PostgreSQL did not start. [The manual](../docs/write/unmodified.md) has the result. This page has the choices, and the targets that were missed.

## The file system

| Choice | Instead of | Why |
|---|---|---|
| FUSE, with files as keys | ext4 on a loop device | In a prototype, ext4 halved Redis's rate, at 6,100 against 13,500 writes a second. Root would also mount a host's image. |
| Calls are staged, and one thread commits them all | One transaction a call | An inode and a log's last block are sealed once between two syncs. And one place meets the volume's refusals, where it can wait or end, so none reaches the program. |
| The kernel keeps no writes | Its writeback cache | That was about as quick on transactions in the prototype, and loses the order of calls. |
| A truncation marks the inode, and later steps delete blocks | One transaction, or shrinking in steps | The first passes the limit of a transaction at about 10 GB. The second lets a crash show a size that nobody asked for. |
| A listing is a copy, kept for each open directory | A hash of the name as its offset | Two names cannot collide. |

A commit must know at once whether the volume took it. Otherwise a later one could land after a refused one, and no prefix of the calls would be left.
So the library uses two calls that the SDK hides from its documentation, `unless_refused` and `read_unconfirmed`. The gate supplies the confirmation.

`pjdfstest` passes 382 cases and skips 16. The model test uses a real directory as its model, and boots a copy of the disk and the cell after every call.

## Privacy

| Choice | Instead of | Why |
|---|---|---|
| A signed argument asks for the namespaces | A new role in the manifest | A role would double with the one for copies, and the release's digest already covers arguments. An older platform makes no namespaces, and the file server then refuses. |
| Root makes the namespaces and mounts, and the image unpacks | A user namespace, with no mounts by root | Some systems turn those off, and `/dev/fuse` would have to be opened inside one. |
| The user is a fixed number plus the first process's id | A table of users in use | The kernel keeps that id until the whole namespace has gone, so there is nothing to store, lock or clean up after a crash. Platforms in different process namespaces can give the same number, and cannot see each other's processes. |
| The first process lends the gate a socket | The gate joins the network namespace | The enclave needs no right, and keeps its way to the agent. |
| Output is a record in the volume | A file in the directory | `initdb` refuses a directory that is not empty, and a file would grow for ever. |

Reading the code afterwards showed that root gave the new root to that user before the folders in it. The first process could then have led the next `chown` through a link.
It also showed that the filter refused `unshare`, but not `clone`.

## The gate

It is one rule, in [`holding.rs`](../crates/program/gate/src/holding.rs), and waits as `fsync` does. Each of these bugs was planted by hand.

| Bug | Tests that failed |
|---|---|
| The gate holds nothing | Four of the gate's own, and the paused Redis, which answered from its memory |
| `fsync` returns at once | The sync under a frozen mesh |
| A truncation leaves no mark, or an unlink leaves none | Both runs of the model test |

Kills, full disks and power cuts did not notice the first bug, since Redis syncs before it answers. Only the clone did.

## Speed

All runs had a quiet machine of 32 cores, `scripts/bench-mount`, and one real disk for the mesh and the volume. The host withheld under 0.9 s of processor time in each.
These three are of f4cfe694. PostgreSQL had 64 clients, a scale of 5 and 64 MB of log. "Inside" runs `pgbench` beside it, which leaves the gate out.

| A second | Plain | Mounted, inside | Through the gate | Target |
|---|---|---|---|---|
| Redis `SET`, 200 clients | 59,934, 59,648, 56,322 | | 26,745, 22,621, 21,722 | Half. **Missed**, at 38 to 45%. |
| `pgbench -N` | 11,342, 10,217, 8,458 | 5,688, 5,389, 5,724 | 2,754, 2,750, 2,618 | 81%. **Missed**, at 24 to 31%, or 50 to 68% inside. |
| `pgbench -S` straight afterwards | 80,535, 81,369, 74,834 | 68,848, 72,194, 66,351 | 25,402, 27,022, 28,324 | |
| The same after a vacuum and a checkpoint | 86,047, 85,109, 80,498 | 76,417, 77,000, 75,342 | 36,930, 37,436, 37,002 | |

A lone write and its sync took 1,417, 1,430 and 1,461 µs, against 1,429, 1,454 and 1,541 for a put through `run kv`. That meets the target of 0.8 ms more,
though the put's figure includes a shell and two pipes.

**PostgreSQL's target cannot be met through a gate.** It allows 64 clients about 7 ms a transaction. One has five statements, and under load each reply waits for
a round that includes others' writes, at 1.4 ms or more. With the commit's own sync that is 8.4 ms before any work. Rollbaccine's 19% has no gate.

**Redis is one thread that either works or waits for its sync.** Its clients are spread over its queue, its sync and the gate, so a sync serves only some of them.
We guessed that the gate's many confirmations delayed its syncs. The commit "Try limits on the gate's rounds, and other counts of threads" limited them. The guess was wrong, so it was not kept.
That build had no link-time optimization, and the plain disk gave 62,266 and 66,166.

| Confirmations under way | Threads in the gate, and in the proxy | `SET` | `GET` |
|---|---|---|---|
| **Any number** | **2** | 21,264, 23,201 | 41,899, 47,573 |
| 4 | 2 | 20,683, 20,649 | 44,722, 42,408 |
| 2 | 2 | 21,367, 20,891 | 43,440, 49,685 |
| 1 | 2 | 19,885, 20,882 | 38,920, 44,923 |
| 2 | 1 | 19,559, 19,957 | 20,556, 24,453 |
| 2 | 4 | 21,017, 22,624 | 54,015, 49,784 |

With the gate, `fsync` could return at once and no client would know, which should help both programs most. It was not tried, since a limiter relies on that sync before it judges a guess.

### Why the prototype's reads lost 40%

Most likely they were writes. It ran `pgbench -S` straight after `-N`, on more data than `shared_buffers` holds. Such reads evict changed pages, and change more by setting
hint bits, and each eviction is a write that waits for the file server. One run at the prototype's scale of 20, at that commit, shows it. The prototype itself was not run again.

| `pgbench -S`, a second | Plain | Mounted, inside |
|---|---|---|
| Straight after `-N` | 51,842 | 5,755 |
| After a vacuum and a checkpoint | 54,030 | 58,526 |

So reads of clean pages lose nothing, since the kernel's cache serves them. The loss is larger than the prototype's. This volume had spilled to segments, which slow writes while they
merge, but that cause was not measured apart. In the same run `-N` gave 8,807 plain, 3,663 inside and 3,122 through the gate.

## With copies

`scripts/bench-mount TALLYGUARD failover` kills PostgreSQL's launch and its host's store under `pgbench`, and deletes that store's files. A standby on another host then takes over.

| Database | Machine | Load | Takeover | Ready | Commits answered, and found | `pg_amcheck` |
|---|---|---|---|---|---|---|
| 157 MB | Crowded, with a debug build and files in memory | 13 s | 1.2 s | 16 s | 7,197 and 7,201 | Passed |
| 1,054 MB | The same | 90 s | 1.2 s | 114 s | 3,199 and 3,201 | Passed |
| 5 GB | Quiet, with all three stores on one disk | Not done in 450 s | | | | |

Each is one run. At 1 GB the file server's memory peaked at 424 MiB. The load slowed to a quarter after about 500 MB, with no thread near a full core, so the volume's pacing probably bounds it.
The script now halves the load's writes with `wal_level=minimal`, and makes a checkpoint after it. Without one, the recovery replayed much of the load.

The first recovery took 15 s, probably because PostgreSQL syncs each of its thousand files in turn. The manual's recipe now skips that.

## A wrong compiler

The model test first failed on a directory's parent, and the file system was right. Rust 1.95.0, at any optimization, miscompiles a function that takes a pair by value and calls itself with the pair's second
field as the first. The callee sees the old first field. The test no longer passes a pair.
