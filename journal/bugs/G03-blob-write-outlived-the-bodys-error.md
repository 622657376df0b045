# A body's write to a blob outlived the body's own error

Status: fixed

Found by: a tester of the second fixes to SQLite

**How it showed.** Inside `BEGIN`, a body of `withhold` or `Pipelined::run` wrote to a blob and then failed with a volume's
error that had neither flag. `COMMIT` saved the write.

**Cause.** Only the confirmation heard of a blob, and that succeeded.

**Fix.** A blob that is open for writing counts as a change of the batch that opens it, and of each that starts on its thread
meanwhile.

**Tests.** `a_write_to_a_blob_does_not_outlive_its_calls_own_error`, in `crates/sqlite/tests/sealed/failures.rs`.

**Cost.** Such a batch's error rolls the transaction back even if it wrote nothing. F59 covers a blob of another thread.
