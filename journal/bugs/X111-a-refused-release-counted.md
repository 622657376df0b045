# A refused `RELEASE` counted, so its clean-up ended the outer transaction

Status: fixed

Found by: the tester of the fixes of SQL.

**How it showed.** A handler ran a query, `ROLLBACK TO` and `RELEASE` after an inner `RELEASE` had failed, or repeated that. The rest of the transaction then committed alone.

**Cause.** The fix of W1 caused it. It followed a refused `RELEASE` as if that had worked.

**Fix.** Outside a pipe, no `RELEASE` ends a failed transaction in which an inner savepoint has had the outermost one's name. A pipe's client has not seen the refusals, so there the text decides, and a `ROLLBACK TO` takes back a refused `RELEASE` of its name.

**Cost.** Outside a pipe, only `ROLLBACK` or `COMMIT` then ends the transaction. The sample `sql` cannot tell a client that repeats a refused `RELEASE` from one that releases the outer savepoint of that name.

**Rejected.** Keeping only the savepoints from before the failure. That was the first fix, and X161 and X166 went round it.

**Tests.** `a_release_that_the_program_has_seen_fail_leaves_its_savepoint` in `crates/sqlite/tests/sealed/transactions.rs`.

**What its tester tried.** The first script passes, and so do four kinds of clean-up after a failed staged write or a script's `OR ROLLBACK`. Half a transaction is still saved if the mesh has failed the inner `RELEASE` (X161), or a script has skipped that of a refused savepoint (X166).

The rule for pipes has since been [replaced](../failed-savepoints.md).
