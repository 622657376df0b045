# In the sample `sql`, a repeated write and inner `RELEASE` save half a transaction

Status: fixed

Found by: the last tester of the fixes. The fix of W1 caused it, and that of X196 leaves it.

**How it showed.** A client nested two savepoints of one name, was told that the transaction had been rolled back, and repeated both the
write and the `RELEASE`. Its next write committed alone. Release 0.5 kept that transaction failed. The fix of W1 stays, since W1 needed no
repeat.

**Cause.** In a pipe, a write between two refused `RELEASE`s is taken to show that the second is the outer one.

**Fix.** The guess is deleted. Beside an inner savepoint of the outermost one's name, no `RELEASE` ends a failed transaction, in a pipe or not.
[The design](../failed-savepoints.md) has what else was tried.

**Tests.** `a_repeated_inner_step_lets_no_later_write_commit`, in `crates/sqlite/tests/sealed/transactions.rs`. The clients of the seeded stories
now repeat refused statements, which found the bug in 2 seeds of 8.

**Cost.** X211.

**What its tester tried.** About 1,800 random transactions of nested savepoints through the sample `sql`, with repeats and 74 stalls.
Each was saved whole or not at all.
