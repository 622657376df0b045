# After a takeover, SQLAlchemy reported a saved write as not in doubt

Status: fixed

Found by: the tester of the clients

**How it showed.** The error of the connection's return replaced that of the write.

**Cause.** As for [X242](X242-a-stall-ended-sqlalchemys-autocommit.md).

**Fix.** As for [X242](X242-a-stall-ended-sqlalchemys-autocommit.md).

**Test.** `test_sqlalchemy_changes_a_connections_isolation_without_the_mesh`, in `bindings/tests/sqlite/test_frameworks_after_failures.py`.

**Cost.** None.

**What its tester tried.** 42 cases of stalls on each of SQLAlchemy 2.0 and 2.1. All passed.
