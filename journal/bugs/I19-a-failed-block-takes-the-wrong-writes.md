# A failed block whose rollback is interrupted takes the wrong writes for its own

Status: open

Found by: a tester of the last fixes

**How it shows.** Both cases take `interrupt` beside an open query. With a `with db:` inside an `ExitStack`'s block, a plain cursor's `COMMIT` saves the outer
block's writes, as in 0.3. And the first use of a kept `__exit__` rolls back other databases' transactions that began after its look-up, which is new.

**Cause.** A block's writes are those since its look-up or the latest `__enter__`, whichever is earlier (I17).

**Tests.** `test_known_issue_a_failed_block_with_another_inside_is_not_committed` and `test_known_issue_a_kept_exit_leaves_another_database_alone`, in
`bindings/tests/sqlite/test_signals.py`, are expected to fail.

**The fix to try.** Keep the first `__enter__` of each transaction, and use only that. Nothing has been tried yet.
