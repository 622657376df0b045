# A connection did not go on after a failure, and a reader took the write lock

Status: fixed

Found by: the review of release 0.3, by reading

| How it showed | Cause | Fix |
|---|---|---|
| After an outermost `RELEASE` in doubt, every read failed until `ROLLBACK`. | Only `COMMIT` and `ROLLBACK` ended a failed transaction. | That release ends it too. |
| After a commit in doubt beside an open query, statements failed with no cause. | SQLite's pager stays in its error state while it has a lock. | The file reports success, and the progress handler fails the call. The query's later rows wait for the ack. |
| After a blob had failed as `rolled_back`, Python's `rollback()` and `commit()` did nothing. | No end is traced for a blob, so the refusing transaction was not opened. | They first run a statement that asks no mesh. |
| After a busy write, a blob for reading held the write lock. | A flag outlived its statement. | The guard looks at the unfinished statements. |

**Tests.** `a_connection_goes_on_after_a_commit_in_doubt` and `a_blob_for_reading_holds_up_no_writer_after_a_write_that_was_busy` in
`crates/sqlite/tests/sealed`, and `test_a_transaction_that_a_blob_has_failed_is_ended_like_any_other`.

**Cost.** A repeated `RELEASE` fails as "no such savepoint", and no longer as in doubt.

**What failed.** With the flag simply deleted, a backup into a sealed database starved beside writers, since it is no statement.
It has a flag of its own.
