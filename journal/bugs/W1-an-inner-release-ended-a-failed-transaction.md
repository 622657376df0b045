# An inner `RELEASE` ended a failed transaction, and its rest was saved

Status: fixed

Found by: the tester of SQL.

**How it showed.** An outage met a piped transaction whose savepoints shared a name. Balances of 100 and 0 became 100 and 100.

**Cause.** A failed transaction refused a `SAVEPOINT` without noting it, so its `RELEASE` matched the outermost one. The same held for a `SAVEPOINT` that itself failed the transaction.

**Fix.** A failed transaction follows every savepoint statement that it refuses, or that a script skips, on every path. A `ROLLBACK TO` straight after a refused `RELEASE` of that name takes the savepoint back, since that is how a handler cleans up.

**Cost.** A program that sees its `SAVEPOINT` refused and then releases only the outer one of that name must still send `ROLLBACK`.

**Rejected.** Letting no `RELEASE` end a failed transaction. A piped client that uses only savepoints would be refused for ever.

**Tests.** `the_release_of_a_refused_savepoint_does_not_end_a_failed_transaction` in `crates/sqlite/tests/sealed/transactions.rs`, and `nor_does_that_of_the_savepoint_which_has_failed_it` in `crates/sqlite/tests/sealed/transactions.rs`.
