# A withheld write to a temporary table or a blob stayed after its failure

Status: fixed

Found by: a tester of the clients

**How it showed.** After a timeout, an insert into a temporary table was said to have done nothing, and its repeat was booked
twice. A blob's write inside `withhold` was said the same of, and `COMMIT` saved it.

**Cause.** A failed confirmation knew only of commits to the volume, and of transactions that a statement had joined.

**Fix.** A commit of a temporary or attached database makes the failure in doubt. A call that opens a blob for writing, or runs a
statement beside one, joins its transaction.

**Tests.** `a_withheld_commit_of_temporary_tables_is_in_doubt` and `a_withheld_write_to_a_blob_rolls_back_if_it_is_not_confirmed`,
in `crates/sqlite/tests/sealed/failures.rs`.

**Cost.** On a connection with temporary tables, a closure that fails may be in doubt though it changed nothing.
