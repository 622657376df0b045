# In the sample `sql`, a repeated inner `RELEASE` saved half a transaction

Status: fixed

Found by: the third tester of SQL's fixes. The fix of W1 caused it.

**How it showed.** A client that waited for each answer repeated a refused `RELEASE`. Its next write committed alone.

**Cause.** Every request of the sample counts as piped, and a pipe's text was trusted to say which savepoint was meant.

**Fix.** In a pipe, a `RELEASE` of a reused name ends a failed transaction only if a write has been refused since the last one. Otherwise it
takes a `ROLLBACK`.

**Test.** `a_release_that_the_program_has_seen_fail_leaves_its_savepoint`, in `crates/sqlite/tests/sealed/transactions.rs`.

**Cost.** A client that sends a write between a refused `RELEASE` and its repeat, and ignores that error too, still ends the transaction.

**What its tester tried.** Its script, and repeats of the write too, which found X210 and X211.

The rule for pipes has since been [replaced](../failed-savepoints.md).
