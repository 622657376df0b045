# A withheld write to a blob that was already open outlived its call's failure

Status: fixed

Found by: a tester of the fixes to SQLite

**How it showed.** The body wrote to the blob, and read through another connection. The call timed out with neither flag, and
`COMMIT` saved the write.

**Cause.** A write to an open blob makes no call to the VFS, and only a statement on its own connection joined its
transaction.

**Fix.** Each thread notes the transactions in which it has a blob open for writing, and every withheld call on that thread
joins them.

C and Python can hand a blob to another thread, and a second write to a page calls nothing at all. So the process lists
every transaction with such a blob (`crates/vfs/src/blobs.rs`). A call of theirs that fails rolls back each one whose blob was
open at any time during the call, and is in doubt if one of them has committed. When it says "rolled back" for that reason, it
rolls back the transactions that it has read in too, so that this is true of the caller's own. A closure's blobs are not listed,
since it lets nothing out. A blob of `rusqlite` is not `Send`, so Rust joins only its own thread's.

**Tests.** `a_withheld_write_to_a_blob_that_was_already_open_rolls_back`, in `crates/sqlite/tests/sealed/failures.rs`.
`test_a_withheld_write_to_another_threads_blob_is_rolled_back` and the four tests after it, in
`bindings/tests/sqlite/test_failures.py`.

**Cost.** Such a transaction is rolled back even if the body has not written to the blob. In C and Python that holds for an
unrelated thread's, whenever a withheld call or a batch fails with a volume's error.

**What failed.** The first fix joined only the thread's own blobs, to spare unrelated calls, and left the error wrong.
