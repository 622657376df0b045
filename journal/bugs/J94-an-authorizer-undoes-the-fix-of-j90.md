# An authorizer that denies savepoints brings J90 back

Status: open

Found by: a tester of the fix of J90. It is in no release.

**How it shows.** As in J90: the error is `unavailable` with neither flag, but the transaction holds rows of the failed insert.

**Cause.** `_refuse` marks the transaction with `ROLLBACK TO nothing_at_all`, which the authorizer denies as it is prepared. `_show_failed_transaction` uses the same statement.

**Test.** `test_known_issue_nor_does_it_if_savepoints_are_denied`, in `bindings/tests/sqlite/test_failures.py`, is expected to fail.

No fix was tried.
