# A write to a temporary table's blob outlived a call that said "rolled back"

Status: fixed

Found by: the developer of the fix of F59, by reading

**How it showed.** Outside `BEGIN`, a withheld body wrote to a blob of a temporary table, and the call timed out with
`rolled_back`. Closing the blob committed the write. No sealed row was affected.

**Cause.** The manual says that such a blob is refused outside `BEGIN`. The guard refused it at the write lock, which `temp` does
not take.

**Fix.** It is refused at its row, whatever its database.

**Tests.** `a_blob_of_a_temporary_table_is_not_opened_for_writing_outside_a_transaction`, in
`crates/sqlite/tests/sealed/failures.rs`.

**Cost.** A program that did so must use `BEGIN`.
