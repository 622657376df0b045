# A query or blob that is open during a silent rollback fails with no cause

Status: fixed

Found by: a tester of the fix of J10

**How it shows.** As in J10, but the cursor or blob was opened before the volume refused the pages. It fails with "database or disk is full" or
"abort due to ROLLBACK", and no cause. No wrong data is shown, and the next statement or `COMMIT` says `rolled_back`. Release 0.3 passed that case.

**Cause.** SQLite repeats its pager's error, or has tripped the cursor, and calls nothing of the VFS.

**Fix.** After such an error, a cursor of `tallyguard.Connection` runs a statement, and raises its refusal.

**Test.** `test_what_is_open_during_a_silent_rollback_fails_with_its_cause`, in `bindings/tests/sqlite/test_failures.py`.

**Cost.** One more wrapper round each fetch.

**Still open.** Blobs, and queries in C, in Rust or on a Python connection of another class. The test's blob case is expected to fail.

**Tried for blobs.** Python lets `sqlite3.Blob` be neither subclassed nor patched: both are a `TypeError`. A proxy would not be a `Blob`, which programs may check.

**Not built.** Leaving the cause on the thread at the rollback. It must outlast the transaction (J11), so it would pass for a later error of SQLite's
own with the same code, and call a whole transaction rolled back.

## Closed by the engine

The rest of this page is about the guard, which [one gate](../sql-engine.md) has replaced. No query or blob is open between two calls. The call whose pages the volume refuses gets that error, and so does each later call of its transaction.

**Tests.** `no_later_call_hides_that_the_volume_has_refused_a_transactions_pages` and `what_the_volume_has_refused_is_not_read_back_beside_an_unread_query`, in `crates/sqlite/tests/sealed/limits.rs`, and `test_what_is_open_during_a_rollback_gives_confirmed_rows_or_the_cause`, in `bindings/tests/sqlite/test_failures.py`.
