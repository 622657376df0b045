# An inner `RELEASE` that the mesh had failed counted, so its retry ended the outer transaction

Status: fixed

Found by: the second tester of the fixes of SQL.

**How it showed.** In an outage a helper repeated its `RELEASE`, and the credit committed alone.

**Cause.** A failed gate leaves the savepoints as the text would have.

**Fix.** The rule of [X111](X111-a-refused-release-counted.md), which counts nothing.

**Cost.** None.

**Tests.** `no_release_ends_a_failed_transaction_that_has_nested_its_name` in `crates/sqlite/tests/sealed/transactions.rs`.
