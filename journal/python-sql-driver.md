# Python's SQL driver

Release 0.4 put Python's own `sqlite3` module on a VFS. To know who was calling, the package wrapped every signal handler, watched
imports for `greenlet`, hooked the collector and replaced `sqlite3.connect`. That took 1,200 lines, and still left M14, J16, J95, L06 and
I16 open. With an engine that owns SQLite, the question is what shape of driver keeps the engine's rules under signals, greenlets and
frameworks.

## Native or Python

The prototype had its cursor in Python, over a small native handle. We made the connection and the cursor native, for two reasons. A
closure that inserts 10,000 rows must stay within 1.5 times `sqlite3` on a plain file, whose `execute` takes about 1.4 µs, and two
Python frames for each call would use up that margin. We did not build the Python cursor to measure it. And a signal's handler runs only
between bytecodes, so a native `__exit__` or `transact` needs no care at all. What is rare and holds no state stayed in Python: `Row`, `Blob`,
`backup` and the making of exceptions.

The module is in the same file as the C library, so both know the same volume. `crates/python` links `crates/c`, and only the wheel
has it. The plain C library cannot hold it, because a C program would then need Python's symbols.

## PyO3 and greenlets

PyO3 counts, for each thread, how deeply it is attached to the interpreter. Its `detach` saves that count and later puts it back. That
assumes that calls end in the reverse order of their starts, and greenlets break it. Let one greenlet wait inside a SQL function, and a second inside a
closure's body, and end them in that order. The count goes below zero. We tried it: with `detach`, a debug build aborts.

So `interpreter.rs` releases and takes the interpreter itself, and leaves the count alone. The price is that nothing may drop a Python
object while the interpreter is released, except through `KeptObject`.
`test_a_function_and_a_body_may_end_in_the_order_in_which_they_began` holds that order.

Before 3.14, Python ends a daemon thread at exit by unwinding it. PyO3 guards its own two calls that take the interpreter, but not a call of
the program's code. So every such call goes through the C library's barrier.

## Waiting

Every call of the engine releases the interpreter, even on a `tx`. Keeping it there would shorten the time for which a closure has the write lock. But
a long query would stop every thread, `interrupt` could never be called, and a load's wait for an ack would hold the interpreter. The
targets were met without it, so it was not built.

A body that uses its outer connection would wait for itself until the busy timeout, since a wait blocks the thread. The driver knows the
body's thread, and refuses at once.

## The frameworks

**Django** rolls an `atomic` block back in silence if an error was caught inside it. A host can cause such an error at will, by dropping
one confirmation. A view that spends an attempt, catches a failed audit write and then checks the guess would give free guesses. Raising from
`_rollback` does not work, since Django swallows that, and it cannot tell a block that is already failing. So the backend's `needs_rollback` is
false while the engine's transaction has failed. Django then commits, and the engine raises `rolled_back`.

**SQLAlchemy** must run `before_commit` and the last flush inside the closure, and `after_commit` after the ack. Committing the session
inside runs the second too early. Committing it outside runs the first outside the transaction. A two-phase session splits exactly there, by
public calls, so a closure's session is one. The dialect refuses two phases to anybody else.

Our first `do_commit` called `__exit__` on what SQLAlchemy passed to it. That is the pool's proxy, whose own `__exit__` closes it, so every commit was
silently dropped. Nearly every test of the dialect failed at its first run.

**`asyncio`** has one thread that starts calls and one that waits for them, so calls keep their order and share syncs. The first form used
`wrap_future` under `shield`. A body that raises `StopIteration`, as `next` of an empty query does, cannot be passed through that.

## Where we followed `sqlite3` against our taste

- It begins no transaction before a write that starts with `WITH`. The engine would. A program that relies on the old way would then never commit,
  so the driver looks at the first word itself.
- Our first `Blob` made a call for each read. Its parts could then come from different commits. CPython's tests of a changed row led us to that. A
  blob for reading is now a copy, and one for writing needs a transaction, as in release 0.4.

## The suites

Each ran inside an enclave on a `dev` mesh, under Python 3.11.2. None is in the repository.

| Suite | Ran | Skipped | Fail | Fail on the standard driver |
|---|---|---|---|---|
| Django 5.2.20, 34 of its test apps that use the database | 4,301 | 383 | 0 | not run |
| SQLAlchemy 2.1.11's dialect suite, without attached schemas | 1,843 | 515 | 16 | the same 16 |
| CPython 3.11.7's `test_sqlite3` | 436 | 6 | 120 | 3 |

Django's first run had one failure, from a needless override of `test_db_signature`.

Of CPython's 120, 64 use what is not offered: traces, progress handlers, authorizers, `deserialize`, `factory=`, URIs, `backup`'s `progress`, or making
and calling a `Connection` by hand. We read the reason for each of the other 56:

- Most expect another message or class for an error, or a printed traceback of a SQL function.
- Three go on after `OR ROLLBACK`, one has a function use its connection, and two change a row under a blob that is open for writing. The manual lists these.
- Some expect a refusal that we do not need, as of a cursor that a converter uses again, or look for a file.
- A blob cannot be written by a slice with a step, `temp` cannot be copied before its first use, and a statement cannot end in `; /*`.

The project's own tests of the driver, of signals and of greenlets also passed under Python 3.14.8, with the same wheel.

## Speed

[The manual](../docs/understand/performance.md) has the figures from a quiet machine. These are from one with a load of about 60 on 32 cores, and five nodes.
Nothing was tuned, since the first build met each target.

| 10,000 rows, median of 15 | Plain file, ms (of CPU) | Sealed |
|---|---|---|
| `executemany` | 22.2 (13.1) | 12.4 (6.6) |
| `stage`, against `execute` | 26.1 (16.6) | 20.3 (13.8) |
| A closure, against `execute` | 22.0 (13.8) | 24.7 (15.4) |

| One connection, three runs in turn, median ms | Release 0.4 | Now |
|---|---|---|
| A query of one row | 0.54, 0.58, 0.67 | 0.55, 0.59, 0.64 |
| A lone write | 6.2, 5.2, 6.6 | 4.1, 3.3, 5.4 |

In two runs, 64 connections made 5,306 and 4,785 lone writes a second, where one made 287 and 161. With closures they made 3,873 and 4,081, and one
made 241 and 244.
