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

The targets were 0.8 times Rust's rate from C, 15 times one caller's from Python, and a p99 within 10 times one caller's median. [The figures](../docs/understand/performance.md#many-callers) are from a quiet machine.

**C's threads first got 0.59 to 0.77 times Rust's** on small values. A transaction took the volume's lock to begin, and woke the next writer while it held that lock. With the turn's holder in an atomic, and the wake-up after the lock, 17 of 18 bursts got 0.89 to 1.05, and one got 0.74.

**Python's threads miss, at 9 to 11 times one caller, with a p99 of 16 to 19.** The same bodies through the same library take 35 µs each under `asyncio`, and 120 µs on threads. The difference is the switch of threads, since each
transaction must return to its own and so pass the GIL. How much of it is waking an idle core, and how much cold caches, was not separated.

| Fix | Result |
|---|---|
| The shorter hand-over that mended C | None: Python already passes the turn under the GIL |
| Let busy threads out of their wait in turn, with the next three spinning | 10.3 to 11.4 times, against 10.3 to 12.1 without. It used no more CPU, so a thread that had slept on the GIL probably never counted as busy |
| The same for every thread | 9,100 to 10,900 a second against 10,900 to 12,700, on a busy machine. It was not tried on a quiet one |

The second is the commit "Let Python's busy threads out of their wait in turn", and was removed.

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

Values of 50 kB still miss the p99, and Python's rate, as they do from Rust: one round of 64 is 3.2 MB to seal and sync. The third row is the commit "Sync a checkpoint in larger pieces while writes wait for it", and was removed. Each of its steps seals four times as much under the lock, and checkpoints then ended so early that the test of launches that die during one no longer showed anything. That test
also found that a checkpoint which ends at the limit on files made one file too many.
