# From C, a refused savepoint's clean-up ended the outer transaction

Status: fixed

Found by: the tester of the clients.

**How it showed.** A `SAVEPOINT` reported a staged error. Its `ROLLBACK TO` and `RELEASE` ended the outer transaction of the same name, and the credit committed alone.

**Cause.** That of [W1](W1-an-inner-release-ended-a-failed-transaction.md), with no pipe and no fault.

**Fix.** That of W1, which is in the session and so serves every language.

**Cost.** None.

**Tests.** `the_release_of_a_refused_savepoint_does_not_end_a_failed_transaction` in `crates/sqlite/tests/sealed/transactions.rs`.

**What its tester tried.** Both first scripts pass, the pipe and the one in C. The fix caused X111: if one statement comes between a refused inner `RELEASE` and its clean-up, or that `RELEASE` is repeated, half the transaction is saved.
