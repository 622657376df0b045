# An authorizer that denies savepoints brought J90 back

Status: fixed

Found by: a tester of the fix of J90. The first case is in no release.

**How it showed.** As in J90: the error was `unavailable` with neither flag, but the transaction held rows of the failed insert.
And after a blob's failure had rolled a transaction back, `commit` returned with no error, and `rollback` did not end it.

**Cause.** `_refuse` and `_show_failed_transaction` reached the VFS with `ROLLBACK TO nothing_at_all`, which the authorizer denied as it was prepared.

**Fix.** They run `VACUUM temp` with a comment, for which SQLite does nothing and asks no authorizer. The VFS takes that exact text for the old statement.

**Tests.** `test_nor_does_it_if_savepoints_are_denied` and `test_a_transaction_that_a_blob_has_failed_is_ended_like_any_other`, in `bindings/tests/sqlite/test_failures.py`.

**Cost.** None.

**What failed.** `VACUUM temp INTO` a name, which SQLite 3.54 ignores and 3.55 does not.

**Rejected.** `BEGIN`, which an authorizer can deny too.
