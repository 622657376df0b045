# A blob read past a rollback that no call had reported

Status: fixed

Found by: a tester of the fixes of I09, I16, I19 and J05 to J08

**How it showed.** On a nearly full volume, a transaction updated a row and inserted 2.1 MB. A blob then gave the row's old value, a backup copied the old
state, and the transaction's own row or table was missing, with no cause. Release 0.3 passed that case.

**Cause.** As in J05, the volume refused the pages after the statement had ended. Only a statement's trace looked at the transaction's failure.

**Fix.** A blob, a backup and the lock with which SQLite checks its schema look at it too.

**Test.** `nor_does_a_blob_a_backup_or_a_missing_table`, in `crates/sqlite/tests/sealed/limits.rs`.

**Cost.** In a failed transaction, preparing a statement can fail with `rolled_back` too, and so can the later rows of a virtual table's query.
Beside an open query SQLite takes no lock to check its schema, so a missing table there is a case of J04.
