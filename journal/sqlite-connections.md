# Many SQLite connections

This is about releases 0.2 to 0.4. Their storage stays, and [one gate](sql-engine.md) has replaced their guard.

## The problem

A limiter on SQLite served no more with 64 callers than with one. A writer held SQLite's lock through its confirmation and its ack, waiters slept and polled in no order, and each reader held the writer up for a round trip.

## The design

- **A commit passes on the lock before it waits for its ack.** The next writer builds on a state that may never be acked, so it must let nothing of that out. The VFS knows which blocks each unacked commit changed. SQLite drops its cache whenever another connection has committed, so every such block is read through the VFS, and the read waits.
- A single statement need not wait there, since its own ack covers the earlier ones. That holds only if none of the program's code sees a value on the way, which `EXPLAIN` tells. It runs while the confirmation is in flight.
- **Readers have snapshots.** A commit gives each open snapshot the blocks that it replaces. WAL mode would have done that too, but needs shared memory, and its commits do not pass through the call that can fail them.
- A snapshot has a price that we did not see at first: a forgotten cursor keeps it, and later queries on that connection would miss acked commits. Those are refused if they touch a changed page.
- **Writers queue inside the first lock**, since the trace has said that the statement will write. The wait calls the connection's own busy handler, so timeouts work as usual.

A single statement is still confirmed before it runs, though its commit confirms it again. Skipping that would bring a commit from 1.5 times a put to about 1.05, as `Pipelined` shows. We kept it: no callback can tell whether the program has an update hook, which would be shown a fenced instance's rows, and every write in an outage would be in doubt.

## `BEGIN`, one write and `COMMIT`

That write returns its row count while it holds the lock. If it has read an unacked page the count may reveal that commit, so it waited, and one hot row reached 1.6 times one connection's rate. This is what SQLAlchemy and `sqlite3` do by default.

| Way to give the count sooner | Verdict |
|---|---|
| Run the statement on the acked state too, on a hidden connection, and answer if both agree | Not built. It would cover any statement, but SQLite gives bound values only as text, cut at a zero byte and with floats rounded. The second run could then be of another statement. |
| Show from the bytecode that no unacked commit can have decided the count | Kept: the same test then reached 16 times from Rust and C |

An *update in place* finds its row by a unique key, writes no index, and has no branch once it has read a column. It changes no key, and its count depends only on keys. So it need not wait if every unacked commit is such an update too. If it changes no row or fails, it waits after all.
`NOT NULL` is a branch, and is allowed where the value comes from the same column, which never held a null. Only adding an infinity to its opposite escapes that reasoning.
`WHERE left > 0` and a `CHECK` do depend on the unacked value, and still wait. A limiter of that form shares as a single statement or as a closure.

## Handing over the lock

Transactions a second from 64 connections, on one row and on 20,000, in two alternating runs on a quiet 32-core virtual machine where a put took 1.5 to 1.8 ms.

| | Statements from Rust and C | Closures from Rust and C | Python's closures |
|---|---|---|---|
| Wake the next writer when its turn comes | 3,300 to 5,800 | 4,400 to 5,400 | 2,300 to 2,800 |
| Wake it one turn early, and join the busy handler's first short sleeps | 4,800 to 7,000 | 5,500 to 7,100 | 2,600 to 3,300 |

The first is the commit "Time 64 SQLite connections, and interrupt them". In its profile a third of all samples were the kernel waking and switching threads, and no function of SQLite's or ours reached 2%.

Timers round the lock later showed that on a busy machine half of each turn, 83 to 100 microseconds, was the gap before the next writer ran. It waits by yielding, and so gives its core away. These are closures a second from Rust on one small row:

| The next writer | 32 cores, busy | 4 cores | 2 cores |
|---|---|---|---|
| Yields | 11,000 | 7,500 | 3,500 |
| Yields, woken two turns early | 12,900 | 7,400 | 3,100 |
| Spins | 13,900 | 6,600 | 1,900 |
| Spins, woken two turns early | 13,700 | 3,700 | 1,400 |

Spinning gains a quarter on a large machine and loses half on a small one, so it still yields. The variants were a few lines behind a switch, and were not committed.

## Python

Closures on a connection each stayed near five times one connection's rate. The `sqlite3` module releases the interpreter's lock around every call into SQLite, and the threads that an ack has just woken compete for it with the one that holds the database.
So threads may share a connection, and one of them then runs every closure that is waiting. That took the program's CPU time from about 200 to 110 microseconds a transaction.
On the quiet machine it raised the rate from about 3,000 to 4,800 a second, which is seven times one connection's, and still misses the target of ten.
[That was later deleted](bugs/L76-a-closure-on-another-thread-escaped-its-body.md), since it made errors untrue.

Three more tries changed little. Waking a batch's threads one after another, and keeping them from waking while a batch runs, both gave 4,650 a second against 4,760. Confining the program to one core gave 5,900 against 5,200, and 3,300 against 3,200 with a connection each.

SQLAlchemy and Django share their commits, and reach 1,000 to 2,900 a second on a busy machine. We guessed that their own code was the limit. On one thread and a database in memory, though, a transaction takes 37 microseconds through SQLAlchemy, and 170 to 220 through Django.
So Django cannot pass about 5,000, and the rest is lost among the threads, as for closures. That was not traced further.
