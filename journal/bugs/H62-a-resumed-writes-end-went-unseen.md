# After a write that had been busy, a fenced instance still answered

Status: fixed

Found by: a tester of the fix of H91

**How it showed.** In C, inside `BEGIN`, a cascading `DELETE` was busy, and was stepped again to its end. After a takeover the old
instance opened a blob for writing, and was told "no such rowid" of a row that its successor had inserted. If it replaced both
callbacks instead, its next write gave a result with no confirmation. Release 0.3 has the first too.

**Cause.** SQLite traces no end for a resumed statement, so nothing that the guard does at an end was done. The progress handler stayed
switched off, and it alone sees a blob that finds no row. The write's pages stayed in the cache.

**Fix.** The guard notes which write was resumed, and keeps the progress handler on for it. SQLite calls that once more after it has
halted the statement, and the guard then runs the same code as at a traced end. The first row of `RETURNING` counts as any first row does.
Later statements of the transaction are no longer taken for resumed ones.

**Tests.** `test_a_blob_is_confirmed_after_a_cascade_that_was_busy` and
`test_replacing_both_callbacks_is_noticed_after_a_write_that_was_busy`, in `bindings/tests/sqlite/test_steps.py`.

**Cost.** While a resumed write runs, the guard goes through the connection's statements at each instruction.

**What was rejected, by reading SQLite.** Keeping a busy write from being resumed. A reset from the trace makes its step return `SQLITE_OK`.
An interrupt rolls the transaction back. `SQLITE_SCHEMA` from the lock breaks the retry loops of programs that use `sqlite3_prepare`.
