# Sealed SQL from C

**The problem.** Release 0.4 sealed a program's own SQLite from below. It kept what a call had done in thread-locals, and asked programs to declare that they had no
coroutines. A `longjmp` out of a body made later commits return with no ack (M12), and a fiber that changed threads stored a wrong count (L07). C now calls
the engine in `crates/sqlite`, and this page is about the shape of those calls.

| Choice | Taken | Rejected, and why |
|---|---|---|
| A closure | Two calls with a handle between them: `tg_sql_begin`, then `tg_sql_commit` or `tg_sql_abort`. | A callback, as in Rust and Python. A jump would cross the library's frames, and Rust's compiler may keep a thread-local's address across it. |
| A body's error | `tg_sql_end` takes the body's code, aborts, and returns that code only if the mesh vouches for it. | Only `tg_sql_abort`. The natural `abort(tx); return code;` tells a fenced instance's caller that a key exists. So its result must be used too. |
| Handles | One type for a connection and a `tx`. | Two types would have the compiler catch a mix-up, but double every function. A mix-up is safe: a call on the connection is busy, and ending a connection is refused. |
| A lost `tx` | Closing its connection rolls it back. | A timeout. The host owns the clock, and a slow closure is no fault. |
| Statements | By their text, with an array of values. The engine keeps them prepared. | Prepare, bind and step. With rows copied out there is nothing left for a statement's handle to hold. |
| Values | A flat struct that converts nothing. | A union, whose wrong member reads as a pointer. |
| Errors | Four new codes, and SQLite's extended code in `tg_error`. | A second call for the cause, which needs a thread-local. |
| An aggregate's state | The library gives zeroed bytes, and calls `finish` once for each group even after a failure. | A constructor and a destructor: two more callbacks for the same effect. |

`tg_error` grew, and symbols went, so the soname is `libtallyguard.so.1`. `tallyguard_sqlite.h` stays only as an `#error` that names the new calls.

## The tests

`test_steps.py` used to take its right answers from each worker on a plain database. No worker can open one now, so Python's own `sqlite3` gives them, for all three
languages. `speedtest1` runs unchanged through macros that turn its calls into `tg_sql`'s, and its hash equals that of the system's SQLite on a file.

Two failures of `PRAGMA integrity_check` looked like lost pages, and were SQLite's own. Both repeat on plain files:

- An image that is serialized inside a transaction lacks the terms that FTS5 has yet to write, so its index is malformed.
- A connection that has checked an FTS5 table reports a wrong checksum if another has written to it since. That was seen with SQLite 3.55.
