# A stall during Django's `migrate` left foreign keys off, or the connection stuck

Status: fixed

Found by: the tester of the clients

**How it showed.** After a second `migrate`, a row that pointed at nothing was saved.

**Cause.** Django's schema editor ends with three steps and no `finally`.

**Fix.** The backend has its own schema editor, which always leaves its transaction and turns the keys on. If that pragma fails, the
connection is closed, and the next has them on.

**Test.** `test_django_is_as_before_once_an_outage_has_failed_a_migration`, in `bindings/tests/sqlite/test_frameworks_after_failures.py`.

**Cost.** Such a close drops the connection's temporary tables.

**What its tester tried.** The first script, and stalls elsewhere in a migration, which showed X283 and X284.
