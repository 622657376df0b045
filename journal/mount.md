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
| A listing has pages that are fixed when it begins, each ordered by hash | A copy for each open directory, or pages that are made as it goes | Copies [took too much memory](bugs/Z468-a-mount-has-no-bound-on-connections-or-listings.md), and such pages [might never end](bugs/Z1051-a-listing-never-ends.md). |

A commit must know at once whether the volume took it. Otherwise a later one could land after a refused one, and no prefix of the calls would be left.
So the library uses two calls that the SDK hides from its documentation, `unless_refused` and `read_unconfirmed`. The gate supplies the confirmation.

`pjdfstest` passes 382 cases and skips 16. The model test uses a real directory as its model, and boots a copy of the disk and the cell after every call.

### Whole appends

A host [wound Redis back](bugs/Z380-a-host-could-wind-redis-back-with-a-torn-write.md) by killing it between the two requests into which the kernel had split a short append.
A file that is opened only to append now bypasses the kernel's cache, so that an append of up to 256 pages of memory is one request. A longer one is still split, and so the guide keeps its script.

| What that costs | What the server does |
|---|---|
| The kernel no longer syncs for `O_DSYNC`. | It holds such a write until its ack. |
| Older kernels keep a cached last page, whose zeros a reader would then see. | A thread of its own has the page dropped, and the file shows its old size until then. On a thread that takes requests, that could wait for a read which nobody is left to serve. |
| Each `open` is now a request. | Nothing. It was not timed. |

Taking out the direct I/O, or the hold, fails a test. Taking out the dropping of pages fails none on Linux 7.3, which seems to do that itself, and no older kernel was tried.
Appends, overwrites, truncations and maps on 24 threads also gave the same bytes as a plain directory, in 36,000 steps.

### Whole writes at a file's end

This was built in ceaf0d41, and undone before any release. The reasons follow the design.

Longer appends were still split, and so was any write through the cache. A request names its thread, and the first process may read that thread's call in `/proc`. So the file server asks it about any piece at a file's end
that could have a successor: a full one, or one that begins within a page and ends with one. Until the last piece, the inode keeps the former size. A later launch truncates the file to that when it first looks it up.

| Instead | Why not |
|---|---|
| Commit no piece before the last | A write of 2 GB would have to fit in memory and in one transaction. |
| Take any short piece for the last, and ask nobody | A call can end just where a piece is full. Its reply would then wait for ever, or rest on a write that a boot takes back. |
| Wait for the inode's lock to show that the call is over | That is also so when the host has killed the writer half way. |
| A key of its own for the former size | A boot would have to read those keys, so damage would either stop it or let a host show the cut write. Release 0.7 also ignores the inode's extra field, and drops it when it writes. |
| Direct I/O for every file that is opened only to write | An overwrite could be undone by a mapped page that is written back over it. |
| The same for overwrites | Each would need its old blocks kept. PostgreSQL and SQLite already expect a cut there. |
| The same for appends through the cache | Their call does not tell where it began. A later piece could be taken for the first, and a finished write would then be taken back. |

A write that returns short must keep its part. So the call's end allows for the limit on a file's size, and a sync by the same thread keeps what a bad buffer has cut.
With `O_SYNC` the kernel sends such a sync for a writer that was killed, too. If the file server takes that in the instant before the kernel withdraws it, the cut write stays, as on any disk.

Whole pages and short appends ask nothing, so PostgreSQL's writes and those of Redis's first log do not. Any other write that crosses a page at a file's end costs one round trip to the first process.
For 5,000 bytes that was 75 to 172 µs a write against 56 to 183, in three runs on a machine too crowded to tell them apart.

**Why it was undone.** The launch showed a part that the next boot took back. So a program could [sync that part, answer a client, and lose it](bugs/Z603-a-boot-took-back-synced-bytes.md).
The truncation also [kept a damaged file from being removed](bugs/Z604-a-damaged-file-with-a-cut-write-stayed.md). These repairs were weighed, and none was built.

| Repair | Why not |
|---|---|
| Any thread's sync keeps the part | The kernel answers `stat` and `read` from its cache, so a reply can rest on the part with no request at all. |
| Any later change, sync or reply keeps it | That loses nothing, but protects nothing either. The host can delay an earlier reply until the first piece has come. |
| Truncate once the writer has gone | The program may have seen the part by then. |
| Later changes, syncs and replies wait until the call has ended, and a dead writer's part is kept first | The host can kill just the writer, and the kept part is then the same hole. A stopped writer would also hold up every reply. |
| Commit nothing during such a call, and end the launch if its writer dies | Other writers that wait for a commit hold the threads that the next piece needs. An ordinary SIGTERM could also lose finished writes. |

### Whole writes by going forward

All of those try to undo a piece or to hold it back. Finishing the write needs neither, since a crash may always show a write whose call never returned.

- Every file that is opened only to write bypasses the cache. A piece then has a successor only if it is full, so nothing is guessed, and only writes of a megabyte ask anything.
- At the first full piece, the first process reads the whole buffer out of the program's memory, and the server stages it as one change. It compares the later pieces with the file, and stages one only if it differs.
- A mapped page that is written back during a direct write leaves that write's bytes out. Without that, `a_mapped_page_does_not_undo_a_write_through_another_descriptor` fails.

| Choice | Instead of | Why |
|---|---|---|
| Only the program's main thread | Any writer | If a child were killed in its call, the launch would go on with a file that is longer than the kernel believes. With one caller at a time, a thread is also always left to serve its page faults. |
| At most 16 MiB | Any length | The write is one transaction, and is in memory three times. |
| A buffer that cannot be read fails the whole call | Keeping its first piece | A host can kill the writer and have its memory released before we look. |
| The same for writes through the cache | | It was not built. The kernel keeps a page locked during such a request, so reading a buffer that maps that page would never end. |

These are three runs of each release in turn, through Perl on a mount, on a crowded machine. Writes include their share of a last sync.

| | Release 0.7 | Now |
|---|---|---|
| A write of 100 bytes, µs | 10 to 23 | 8 to 15 |
| Of 4,096 bytes | 34 to 43 | 30 to 49 |
| Of 5,000 bytes | 51 to 65 | 29 to 49 |
| Of 4 MiB, ms | 25 to 35 | 31 to 36 |
| The first read of those 40 MiB, ms | 12 to 17 | 42 to 54 |
| Starting a process, with [the library for exit codes](exit-codes.md#the-library), ms | 2.8 to 3.9 | 3.1 to 3.5 |

Our first draft compared the bound with what the limit on a file's size left. A later piece of a longer call then passed for the first, and the file grew too long. The new test found that.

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

It is one rule, in [`holding.rs`](../crates/program/gate/src/holding.rs). [`waiting.rs`](../crates/program/files/src/waiting.rs) says what each kind of waiter needs.

| Who waits | For the ack of | And for a later confirmation of the owner |
|---|---|---|
| A reply, a close or a reset | Every change whose call has returned | Yes |
| A sync | The same | No |
| A *held* write, whose call has not returned | Itself | No |

At first all of them made one call, which waited for every write so far and confirmed the owner. The promise asks for less. A sync with nothing left to save now returns at once, even in a fenced instance.
That instance can have no change acked and can say nothing, and a limiter's sync always has its attempt to save.

| Planted bug | What catches it |
|---|---|
| `SyncSkipsChanges`, `ReplySkipsChanges`, `HeldWriteSkipsItself` | A model of the waiting list, which tries every order of three changes, three waiters and a successor. Also the model test with a crash after each call. |
| `ReplyJoinsAnEarlierCheck` | The first of those |
| `EarlierCheckCounts`, `CheckTakesAnyOwner` | The simulator, and a test that replays replies |
| `CheckConfirmsALaterRead` | The same, though the simulator takes minutes |
| The gate holds nothing (by hand) | Four of the gate's tests, and the paused Redis, which answered from its memory. Kills, full disks and power cuts did not, since Redis syncs before it answers. |
| A truncation or an unlink leaves no mark (by hand) | The model test with crashes |

## Speed

[The manual](../docs/understand/performance.md#unmodified-programs) has the present figures. A lone sync meets its target. **Redis misses its 50%, and PostgreSQL its 81%.**

### The roofline

The machine is a nested virtual one of 32 cores, on which waking an idle core takes about 100 µs. Timers in the file server gave these two waits.

| | One client | Redis, 200 clients | PostgreSQL, 64 clients |
|---|---|---|---|
| W, from a commit to its ack | 1.4 to 1.6 ms | 2.0 | 2.2 to 2.4 |
| C, a confirmation of the owner | 0.3 to 0.4 ms | 0.5 | 0.6 to 0.7 |

Sealing a commit takes 0.03 to 0.14 ms of W, and staging a write 0.02. So bytes and cryptography bound nothing here. The rest is two syncs and about ten wake-ups.
The mesh does not poll under this load, since it sets the whole machine's running threads against its own eight cores. Given all 32, it brought W to 1.6 and C to 0.2 for Redis, which then made 27,700.

**Redis** is one thread that works or waits. Its 200 clients fall into two groups, of which one is at the gate while the other is served: we counted 98 writes a sync. So 200 requests take twice W,
twice an estimated 0.3 ms for three FUSE requests, and 15 µs each as on the plain disk, which gives 26,000 a second. It makes 24,000 to 26,000. Half of the plain rate would need a W of about 1.3 ms under load.

**PostgreSQL's** transaction has five replies. Each waits 1.5 C, and the commit waits 1.5 W. That is 8.3 ms before any work or any hop, and the target allows 64 clients 7.6 to 9.5 ms in all.
With 0.5 ms of hops for each statement, the bound is about 5,700 a second, and it makes 3,900 to 4,400. Rollbaccine's 19% has no gate. With `pgbench` inside the enclosure, PostgreSQL keeps 50 to 68%.

With the gate, `fsync` could return at once and no client would know. That would take W out of Redis's loop. It was not built, since a limiter relies on that sync before it judges a guess.

### Each change by itself

Each figure is one run of 2 s on a quiet machine, with no link-time optimization, a scale of 5, and real syncs. Such runs differ by about a tenth. The plain disk gave 63,000 to 67,000 for `SET`, and 8,300 to 10,400 for `pgbench -N`.
The commits "Try checks of the owner that pass writes, and held writes" and the two after it have the switches.

| Change | Load | Without | With | Kept |
|---|---|---|---|---|
| A confirmation goes beside the SDK's channel, and a sync commits on its own thread. Before, each reply sent the advance again, and every voter synced it again. | `pgbench -N` | 2,620 to 2,750 (earlier runs) | 3,508 | Yes |
| | `SET` | 21,700 to 26,700 (the same) | 20,588 | |
| A log's write is held until its ack, so that replies need not wait for it | `pgbench -N` | 3,184, 3,960, and 3,508 on two threads | 4,010, 3,898, and 3,097 on two threads | Yes |
| | The same, at a scale of 20 | 3,227 | 4,030 | |
| Every first write after a sync is held | `SET` | 23,463 | 17,841 | No |
| Four threads each in the gate and the proxy, for two | `SET` | 19,751 | 23,463 | Yes |
| A connection stays on one thread | `pgbench -S` | 36,264 | 41,691 | Yes |
| That thread stays awake for 150 µs | `GET` | 45,024 | 59,453 | Yes |
| All threads stay awake for 3 ms | `SET`, `pgbench -N` | 24,003, 4,362 | 26,490, 4,391 | No: it takes seven cores |
| Two confirmations at once | `pgbench -N`, `GET` | 3,898, 59,453 | 4,612, 32,310 | No |
| Four at once | `GET` | 55,493 | 21,367 | No: the agent then paces its packets |

Holding gained Redis nothing under load, since the kernel then sent its append as two requests. One connection for all of a proxy's clients was not built, since by the roofline it could close neither gap.

### What each wait costs

In rounds to the mesh, these waits are in series:

| | Writes, W | Confirmations, C | Rounds that the promise needs |
|---|---|---|---|
| A turn of Redis's loop | 1, during which Redis does nothing | 1.5 for each reply, beside the next turn | One W and one C |
| A transaction of `pgbench -N` | 1.5, since PostgreSQL has one write of its log under way | 7.5 | One W and five C |

The commit "Try switches for each wait of a mounted program" has a switch for each row below, and `scripts/trial-mount`. Figures are calls a second, and the medians of three runs on a quiet machine.
One row's runs differ by up to 30%. W was 1.7 ms under both loads, and C 0.4 ms for Redis and 0.55 for PostgreSQL.

| Variant | `SET`, 1 client | `SET`, 200 | `pgbench -S` | `pgbench -N` | Kept |
|---|---|---|---|---|---|
| The plain disk | 2,430 | 64,100 | 76,600 | 10,500 | |
| The mount, as it was | 406 | 25,600 | 40,600 | 4,770 | |
| Two checks at once | 415 | 28,200 | 25,500 | 4,870 | No |
| A commit starts at the write, and not at its sync | 419 | 25,200 | 38,200 | 4,370 | No |
| No reply waits for a check | 447 | 27,400 | 69,700 | 7,060 | No: it only bounds the gain |
| A sync returns at once | 508 | 40,200 | 38,600 | 3,630 | No: it breaks the promise |
| Nodes, agent and SDK poll whatever the machine's load. C falls to 0.14 ms for Redis. | 413 | 27,500 | 22,200 | 4,600 | No |
| Also the gate and the proxy, for 3 ms, with eight more cores | 540 | 29,700 | 23,100 | 5,830 | No |
| Also the FUSE and disk threads, and the commit starts at the write | 561 | 32,400 | 23,600 | 6,000 | No: over a dozen threads then spin |

**The surprise was that reads got slower whenever checks got quicker or more.** Every such row has about 1,800 checks a second. We had blamed the agent's pacing. In truth [nodes rationed the checks as replays](bugs/Z350-nodes-took-checks-for-replays.md),
which is now fixed. On a crowded machine, 80,000 Redis calls had 77 to 225 checks shed before, in seven runs, and none after. Their rates there were too noisy to compare.
So the rows with polling or two checks understate their gain, and should be tried again. The commit "Count checks of the owner up with the channel's requests" also has an untimed rule by which a process that is
confined to some cores polls when those are idle, whatever the others do.

**A sync that returns at once** is the only variant that meets Redis's target with room to spare, at 63%. But the promise says that every synced change is in every later boot, and a limiter judges a guess after that sync.
It would also cost PostgreSQL a quarter, since every reply then waits for the log.

**A reply could rest on any confirmation that began after its request,** such as the ack of its own sync. That would keep requests and answers linearizable, and gain at most the fifth row: 43% for Redis and 67% for PostgreSQL, so it meets neither target.
It is also weaker than the promise. A client that waits on a fenced program, as for a lock or a message, would get an answer that another client had caused after the takeover.
Counting from the last request of any client would close that, but under load there is always a later one.

So no sound change that we found reaches PostgreSQL's 81%. Redis's 50% needs a W of about 1.3 ms, which only the last row came near.

### Why the prototype's reads lost 40%

Most likely they were writes. It ran `pgbench -S` straight after `-N`, on more data than `shared_buffers` holds. Such reads evict changed pages, and change more by setting
hint bits, and each eviction is a write that waits for the file server. One run at the prototype's scale of 20, at that commit, shows it. The prototype itself was not run again.

| `pgbench -S`, a second | Plain | Mounted, inside |
|---|---|---|
| Straight after `-N` | 51,842 | 5,755 |
| After a vacuum and a checkpoint | 54,030 | 58,526 |

So reads of clean pages lose nothing, since the kernel's cache serves them. Each eviction is a round trip to the file server under the file's lock, and those come to about 10,000 a second at best.
Through the gate, reads of clean pages lose about 40% for another reason: each waits 1.5 C, and 64 clients are too few to hide that.

## With copies

`SCALE=340 scripts/bench-mount TALLYGUARD failover` loads 5 GB, kills PostgreSQL's launch and its host's store under `pgbench`, and deletes that store's files. A standby on another host takes over.
Its first form needed 114 s to start at 1 GB, since no checkpoint followed the load, and could not load 5 GB in 450 s. We had guessed that the volume's pacing bounded the load. It did not.

| Where the time went | Change | Without | With |
|---|---|---|---|
| The load makes three FUSE requests for each page, and the kernel woke four idle threads in turn | One thread takes all requests, stays awake for 150 µs, and passes its turn on before anything slow | 4,700 writes a second | 9,900 |
| A read fetched its blocks one at a time, each from a store | One `get_many` | 10.9 s to recover | 5.2 s |
| The kernel read ahead 128 KiB, which is half of a segment's span | The platform lets the file server set 4 MiB | 6.6 s | 4.6 s |
| PostgreSQL prefetched a page for each commit, though its log had the whole page | `recovery_prefetch=off` in the recipe | 4.6 s | 3.4 s |
| Removing a file was [quadratic](bugs/Z260-removing-a-mounted-file-took-quadratic-time.md) | Deletions that read nothing | Not timed | |

Each is one run, with 115 to 150 MB of log. The first two rows had a quiet machine and 1 GB, and the second includes the first's gain. The next two had a crowded machine, real-time priority, files in memory and 450 MB.

Of the 3 s that are left at 5 GB, about two are the checkpoint that ends the recovery. It writes 17,000 pages, one round trip each, and a commit holds the staged changes' lock for a third of that time.
Only the kernel's writeback cache would remove those round trips, and it would let a reply overtake a write that had returned. Sealing outside the lock is untried.
Larger blocks were not tried: keys are not what costs, and each write of 8 KiB would then have to read first.

## A compiler bug that we could not show

The model test once failed on a directory's parent, and passed after it had stopped passing a pair by value to a recursive function. We blamed Rust 1.95.0.
Seven small functions of that shape, with tuples and arrays, give the right result at each level of optimization that we tried, and the failing code was not kept. So there is no evidence of a bug in the compiler.
