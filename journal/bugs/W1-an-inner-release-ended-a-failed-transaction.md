# An inner `RELEASE` ended a failed transaction, and its rest was saved

Status: fixed

Found by: the tester of SQL.

**How it showed.** An outage met a piped transaction whose savepoints shared a name. Balances of 100 and 0 became 100 and 100.

**Cause.** A failed transaction refused a `SAVEPOINT` without noting it, so its `RELEASE` matched the outermost one. The same held for a `SAVEPOINT` that itself failed the transaction.

**Fix.** A failed transaction notes every `SAVEPOINT` that it refuses, or that a script skips, on every path. [X111](X111-a-refused-release-counted.md) has the rule for a refused `RELEASE`.

**Cost.** A program that sees its `SAVEPOINT` refused and then releases only the outer one of that name must still send `ROLLBACK`.

**Rejected.** Letting no `RELEASE` end a failed transaction. A piped client that uses only savepoints would be refused for ever.

**Tests.** `the_release_of_a_refused_savepoint_does_not_end_a_failed_transaction` in `crates/sqlite/tests/sealed/transactions.rs`, and `nor_does_that_of_the_savepoint_which_has_failed_it` in `crates/sqlite/tests/sealed/transactions.rs`.

**What its tester tried.** Both first scripts pass, the pipe and the one in C. The fix caused X111: if one statement comes between a refused inner `RELEASE` and its clean-up, or that `RELEASE` is repeated, half the transaction is saved.
