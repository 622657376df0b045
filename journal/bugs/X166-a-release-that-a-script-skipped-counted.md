# A `RELEASE` that a failed script had skipped counted, so a clean-up ended the outer transaction

Status: fixed

Found by: the second tester of the fixes of SQL.

**How it showed.** The handler released the script's savepoint, and the credit committed alone.

**Cause.** The skipped statement had already taken that savepoint away.

**Fix.** The rule of [X111](X111-a-refused-release-counted.md), which counts nothing.

**Cost.** None.

**Tests.** `no_release_ends_a_failed_transaction_that_has_nested_its_name` in `crates/sqlite/tests/sealed/transactions.rs`.
