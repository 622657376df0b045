# A refused `RELEASE` counted, so its clean-up ended the outer transaction

Status: fixed

Found by: the tester of the fixes of SQL.

**How it showed.** A handler ran a query, `ROLLBACK TO` and `RELEASE` after an inner `RELEASE` had failed, or repeated that. The rest of the transaction then committed alone.

**Cause.** The fix of W1 caused it. It followed a refused `RELEASE` as if that had worked.

**Fix.** A savepoint from before the failure outlasts a refused `RELEASE`. In a pipe, whose client has not seen the refusal, it does not, but a later `ROLLBACK TO` of its name takes it back.

**Cost.** Outside a pipe, only `ROLLBACK` or `COMMIT` then ends the transaction. The sample `sql` cannot tell a client that repeats a refused `RELEASE` from one that releases the outer savepoint of that name.

**Tests.** `a_release_that_the_program_has_seen_fail_leaves_its_savepoint` in `crates/sqlite/tests/sealed/transactions.rs`.
