# Many SQLite connections

## The problem

A limiter on SQLite served no more with 64 callers than with one. A writer held SQLite's lock through its confirmation and its ack, waiters slept and polled in no order, and each reader held the writer up for a round trip.

## The design

- **A commit passes on the lock before it waits for its ack.** The next writer builds on a state that may never be acked, so it must let nothing of that out. The VFS knows which blocks each unacked commit changed. SQLite drops its cache whenever another connection has committed, so every such block is read through the VFS, and the read waits.
- A single statement need not wait there, since its own ack covers the earlier ones. That holds only if none of the program's code sees a value on the way, which `EXPLAIN` tells. It runs while the confirmation is in flight.
- **Readers have snapshots.** A commit gives each open snapshot the blocks that it replaces. WAL mode would have done that too, but needs shared memory, and its commits do not pass through the call that can fail them.
- A snapshot has a price that we did not see at first: a forgotten cursor keeps it, and later queries on that connection would miss acked commits. Those are refused if they touch a changed page.
- **Writers queue inside the first lock**, since the trace has said that the statement will write. The wait calls the connection's own busy handler, so timeouts work as usual.

A write between `BEGIN` and `COMMIT` returns its row count while it holds the lock. If it has read an unacked page, that count reveals the commit, so on one hot row such transactions cannot share. On 20,000 rows they mostly do.

A single statement is still confirmed before it runs, though its commit confirms it again. Skipping that would bring a commit from 1.5 times a put to about 1.05, as `Pipelined` shows. We kept it: no callback can tell whether the program has an update hook, which would be shown a fenced instance's rows, and every write in an outage would be in doubt.

## Handing over the lock

Transactions a second from 64 connections, on one row and on 20,000, in two alternating runs on a quiet 32-core virtual machine where a put took 1.5 to 1.8 ms.

| | Statements from Rust and C | Closures from Rust and C | Python's closures |
|---|---|---|---|
| Wake the next writer when its turn comes | 3,300 to 5,800 | 4,400 to 5,400 | 2,300 to 2,800 |
| Wake it one turn early, and join the busy handler's first short sleeps | 4,800 to 7,000 | 5,500 to 7,100 | 2,600 to 3,300 |

The first is the commit "Time 64 SQLite connections, and interrupt them". In its profile a third of all samples were the kernel waking and switching threads, and no function of SQLite's or ours reached 2%.

## Python

Closures on a connection each stayed near five times one connection's rate. The `sqlite3` module releases the interpreter's lock around every call into SQLite, and the threads that an ack has just woken compete for it with the one that holds the database.
So threads may share a connection, and one of them then runs every closure that is waiting. That took the program's CPU time from about 200 to 110 microseconds a transaction.
On the quiet machine it raised the rate from about 3,000 to 4,800 a second, which is seven times one connection's, and still misses the target of ten.

## What is left

Rust and C stop at 5,000 to 8,000 a second, so a transaction holds the lock for 125 to 200 microseconds. It starts with cold caches on another core, and takes the volume's lock about ten times beside the threads that acks have woken.
Running a batch of closures on one thread, as Python now does, is the next thing to try there. [A later page](sqlite-speed.md#closures) shortens that time on large databases.
