# A withheld write to a blob that was already open outlived its call's failure

Status: partly fixed

Found by: a tester of the fixes to SQLite

**How it showed.** The body wrote to the blob, and read through another connection. The call timed out with neither flag, and
`COMMIT` saved the write.

**Cause.** A write to an open blob makes no call to the VFS, and only a statement on its own connection joined its
transaction.

**Fix.** Each thread notes the transactions in which it has a blob open for writing, and every withheld call on that thread
joins them.

**Tests.** `a_withheld_write_to_a_blob_that_was_already_open_rolls_back`, in `crates/sqlite/tests/sealed/failures.rs`.

**Cost.** Such a transaction is rolled back even if the body has not written to the blob.

**Still open.** A blob that another thread has opened is not seen, unless this thread has since run a statement on its
connection. Joining every thread's would roll back the transactions of unrelated calls.
`test_a_withheld_write_to_another_threads_blob_is_rolled_back` is expected to fail.
