# Many callers from C and Python

## The problem

With 64 clients on one account, a limiter in Rust served 15,600 guesses a second and one in Python about 300. C and Python had only a confirmed read followed by a
conditional write. On a hot key all but one of those conflict, so 64 callers got one caller's rate. [The first design](other-languages.md) had refused them a closure, because `transact` runs under the volume's lock.

## Where a foreign body runs

| Option | Verdict |
|---|---|
| Under the volume's lock, as in Rust | Not built. A Python body can lose the GIL to a thread that then wants the lock, and a finaliser can call the volume from inside it. Acks and timeouts would also wait for the body |
| Optimistically, and again after a conflict | `body` must run once, and a hot key is the whole point |
| `begin` and `commit` calls | A caller that forgets the second, or is interrupted before it, stops every writer for good |
| **A callback that holds only the turn to write** | Chosen. The store cannot change while it runs, so each read takes the volume's lock for a moment. Rust's writers pay one test of a flag |

A write from inside a body would wait for its own turn, so it is refused. A body's exception says something about the state, as its result does, so it too waits for the mesh, and is dropped if the instance turns out to be fenced.

## Not blocking

The SDK ends calls in the order in which they were made. So a C queue is a list of futures of which only the oldest has a waker, which writes to an `eventfd`. One wake-up serves a whole batch. `asyncio` watches that descriptor. A Python thread
borrows a queue with no descriptor and waits on it.

**`ctypes` was expected to be the limit, and was not.** A transaction with a get and a put costs 6 µs in all, of which 3 are those two calls. What matters is the GIL: a call that gives it up
must win it back from 63 other threads, and a body would do so while it held the turn. The short calls therefore keep the GIL, and only the wait gives it up. A compiled extension could save a few microseconds, for a second binding and a wheel for each platform's Python, and was not built.

## Threads

The targets were 0.8 times Rust's rate from C, 15 times one caller's from Python, and a p99 within 10 times one caller's median. [The figures](earlier-figures.md#many-callers) are from a quiet machine.

**C's threads first got 0.59 to 0.77 times Rust's** on small values. A transaction took the volume's lock to begin, and woke the next writer while it held that lock. With the turn's holder in an atomic, and the wake-up after the lock, 17 of 18 bursts got 0.89 to 1.05, and one got 0.74.

**Python's threads first got 9 to 11 times one caller, with a p99 of 16 to 19.** The same bodies took 35 µs each under `asyncio`, and 120 µs on threads. The guess was a convoy on the GIL, and it was mostly wrong.
What showed that was to confine the unchanged program to one core, which made it three times as fast. One value of 16 bytes, on a quiet machine, as medians of three alternating bursts:

| | A second | p99, ms | User and system µs for each | Context switches for each |
|---|---|---|---|---|
| As it was | 13,800 | 13.4 | 59 and 72 | 3.2 |
| The same, confined to one core | 41,200 | 2.7 | 13 and 18 | 1.6 |
| Acked threads go on in turn, so that none sleeps on the GIL | 12,600 | 7.2 | 46 and 57 | 2.0 |
| **In turn, and each is woken on the core that the last one leaves** | 32,900 | 4.6 | 19 and 22 | 1.9 |

So the convoy made the tail, and the cores made the rate. A thread that is woken on an idle core waits for that core, and then runs the same bytecode four times as slowly, since every object whose count of references it
changes is in another core's cache. The third row is the commit "Let Python's threads out of their waits in turn, on any core". Other things that failed:

| Fix | Result |
|---|---|
| The shorter hand-over that mended C | None: Python already passes the turn under the GIL |
| Turns with the next three threads spinning (the commit "Let Python's busy threads out of their wait in turn") | 10.3 to 11.4 times one caller, against 10.3 to 12.1. It hides the wake-up, but not the cold caches |
| A chain of locks in Python, where only the first thread waits in the library | 9,600 a second against 9,700 |
| Giving up turns after any half millisecond with fewer than four | They never began: threads that were let out together take longer than that to come back, and so kept them off |

Linux has no call that wakes a thread on the caller's core. So the thread that is about to sleep narrows the next one's affinity, and that one restores it before it returns. Confining the whole process is not a library's
decision, and would stop a password hash from using other cores. Nor does a thread wake the next as soon as it has the GIL: if it then hashed a password, the next would wait behind it on that core.

A thread may never come back, as in a server. So a watchdog lets everyone out once the line is 2 ms behind a pace of 125 µs a turn, and turns then rest for up to 64 ms. That costs most when threads stay away just too briefly to be noticed:

| Between transactions, each of 64 threads | Before, a second (p99, ms) | With turns |
|---|---|---|
| Sleeps for 30 µs | 8,400 (21) | 6,900 (16) |
| Sleeps for 1 ms | 9,200 (17) | 8,800 (18) |
| Hashes 120 kB without the GIL | 8,300 (22) | 8,700 (12) |

**The limiter behind 64 HTTP clients**, on one account, now serves 30,600 to 34,200 a second from `asyncio`, with a p99 of 3 to 4 ms. From `ThreadingHTTPServer` it serves 3,800 to 4,900, as it did without turns, with a p99 of
49 to 81 ms in place of 99 to 251. There the sockets wake the threads, on any core: confined to one it serves 8,500 to 8,800, with a p99 of 12 to 20 ms.

## Scans

A scan copied its whole result under the lock. It now takes shares in the store's pages there, and reads them afterwards. Four million keys (240 MB) from Python, on a busy machine, with another thread reading one key:

| | Seconds | Peak MiB | The other thread's longest wait |
|---|---|---|---|
| `scan`, release 0.2 | 10.8 | 2,350 | 2,615 ms |
| `scan` | 4.3 | 1,422 | 246 ms |
| `items`, by pages | 2.8 | 350, which the boot had taken | 9 ms |

Pages have no cursor that holds a snapshot. Each is a confirmed read from a key onward, so a fenced instance gets no further page, a forgotten scan holds no memory, and a server can hand the next key to its client. The price is that pages do not show one point in time.

## Large values

With 1,000 values of 50 kB, the log outran the checkpoint, used up the volume's room at full speed, and then stood still until the checkpoint ended. Three alternating bursts of each, from Rust's threads on a busy machine:

| | Transactions a second | p99, ms |
|---|---|---|
| As it was | 1,271 to 2,139 | 351 to 400 |
| **The room is given out as the checkpoint goes on** | 1,342 to 2,600 | 92 to 153 |
| That, and four pieces to a sync while writes wait | 2,233 to 2,472 | 78 to 88 |
| Those, and batches of 3 MiB in place of 1 | 1,945 to 2,757 | 83 to 116 |

The third row is the commit "Sync a checkpoint in larger pieces while writes wait for it", and was removed, since each of its steps sealed four times as much under the lock. The test of launches that die during a checkpoint
also found that one which ends at the limit on files made one file too many.

**On one key, most of the bytes need not be written, but they are.** No head names a state inside a record, so a batch could drop a large value that a later write replaces. The commit "Log only the last large value that a batch writes to a key" did that.
With one value of 50 kB it took Rust's loop from 8,300 to 33,800 a second, and Python's threads from 6 to 26 times one caller, so it met the targets. It was removed all the same. A record's size then told the host whether two writes had one key.
A host can hold a sync to choose which writes share a record, and can often make a write of its own, so it could have asked which account somebody else was using.

**On many keys the disk is the limit.** Staying within three times the live data means writing each byte about 2.5 times. Fifteen times one caller is then 1.3 GB a second, and this disk writes, syncs and frees 1.05 at best,
or 0.75 in syncs of 512 KiB. The profile is flat, with copies into the page cache on top. So what is left is to use fewer syncs, and to spread the wait evenly. From Rust's loop, with 1,000 values of 50 kB, on a quiet machine:

| | A second | p99, ms |
|---|---|---|
| As it was | 4,200 to 5,300 | 33 |
| After a checkpoint that writes kept up with, the next starts earlier and gives them up to half of the logs' room | 4,000 to 4,500 | 34 |
| While writes wait, each call seals one more piece, and a sync takes up to eight | 5,900 to 6,300 | 34 |
| **Both** | 5,400 to 5,900 | 24 |
| Both, with all eight sealed in one step (the commit "Seal all of a hurried checkpoint's pieces in one step") | 4,300 to 5,900 | 46 |

Both together also won with 300 values of 200 kB, at 1,430 a second and 100 ms against 1,080 and 140, and changed little with 10,000 of 8 kB or 200 of 50 kB. Sealing on other cores was not built: it would need a new kind of
output from the state machine, and could not pass the disk. [The rate and the p99 are missed](scorecards.md#through-each-interface) for this load in every language.
