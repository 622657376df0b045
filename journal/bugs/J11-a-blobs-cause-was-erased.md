# The end of a transaction or of a blob erased the cause of a blob's error

Status: fixed

Found by: a tester of the fixes of I09, I16, I19 and J05 to J08

**How it showed.** After `with db:` or `rollback()`, a blob's refused write had no cause, and so passed for SQLite's own error. After a blob was closed, its
failed read had lost `fenced`. Only the second is in release 0.3.

**Cause.** The package's probe for a failed transaction was refused, which replaced the thread's cause. And the rollback at the blob's close met the failure again,
under another result code.

**Fix.** The cause is set aside round the probe. A `rolled_back` cause that is recorded again keeps its earlier codes.

**Tests.** `test_the_end_of_a_transaction_keeps_the_cause_of_a_blobs_error` and `test_closing_a_blob_keeps_the_cause_of_its_error`, in
`bindings/tests/sqlite/test_failures.py`.

**Cost.** None that shows.
