# A SQL write returned success and was never committed

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** Outside `BEGIN`, `DELETE FROM keys` gave a count of 1, and the next instance had the key. It took another
unfinished statement on the connection: an unread `PRAGMA journal_mode`, a `RETURNING` that was rolled back or was on a
temporary table, a write that had been busy, or a blob that the write's own function had opened.

**Cause.** The guard took "a write is unfinished" to mean "the write lock is held". SQLite commits only if exactly one busy
statement may write, whether or not the others hold a lock.

**Fix.** The guard uses SQLite's own condition, at the statement's start and at its lock. A blob or a write that a function
leaves open fails the outer write.

**Tests.** `a_write_is_refused_beside_an_unfinished_one_that_holds_no_lock` and
`a_write_is_refused_if_its_function_leaves_another_unfinished`, in `crates/sqlite/tests/sealed/unfinished.rs`.

**Cost.** Those writes are refused until the other statement is reset.

**What failed.** The first patch missed the function's blob, and the second a `PRAGMA incremental_vacuum` that a function
leaves open, whose rows have no column.
