# With SQLAlchemy 2.0, a stall emptied the pool for good

Status: fixed

Found by: the tester of the clients

**How it showed.** After 15 connections had been closed in a stall, every call failed.

**Cause.** As for [X242](X242-a-stall-ended-sqlalchemys-autocommit.md). The level is also set as a connection returns.

**Fix.** As for [X242](X242-a-stall-ended-sqlalchemys-autocommit.md).

**Test.** `test_sqlalchemy_changes_a_connections_isolation_without_the_mesh`, in `bindings/tests/sqlite/test_frameworks_after_failures.py`.

**Cost.** None.

**What its tester tried.** 42 cases of stalls on each of SQLAlchemy 2.0 and 2.1. All passed.
