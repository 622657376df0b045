# A failed transaction that has reused a savepoint's name needs a `ROLLBACK`

Status: fixed

Found by: the third tester of SQL's fixes. The fix of X161 caused it.

**How it showed.** After a failed outermost `RELEASE`, every later transaction failed until a `ROLLBACK`.

**Cause.** The name counted as shared for the rest of the transaction, even after the inner `RELEASE` had succeeded.

**Fix.** Each call that succeeds works that out anew from the savepoints that are left.

**Test.** `an_inner_savepoint_that_was_released_in_time_lets_the_outermost_end_a_failed_transaction`, in `crates/sqlite/tests/sealed/transactions.rs`.

**Cost.** None.

**What its tester tried.** Its script passes. The same statements in one pipe found X285.
