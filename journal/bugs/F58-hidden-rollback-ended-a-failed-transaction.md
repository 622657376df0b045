# Python's hidden `ROLLBACK` ended a transaction that a blob had failed

Status: fixed

Found by: a tester of the fixes to SQLite

**How it showed.** After the blob's failure, a write with `RETURNING`, or `transact`, was refused. The statements after that
committed alone.

**Cause.** Such a transaction shows only at the next statement, here the package's own `BEGIN`. The package took it for its
own, and rolled it back.

**Fix.** It rolls back nothing if its `BEGIN` has failed.

**Tests.** `test_no_hidden_rollback_ends_a_transaction_that_a_blob_has_failed`, in `bindings/tests/sqlite/test_failures.py`.

**Cost.** None.
