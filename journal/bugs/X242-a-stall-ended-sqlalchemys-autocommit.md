# After a stall, writes on a SQLAlchemy `AUTOCOMMIT` engine succeeded and were not saved

Status: fixed

Found by: the tester of the clients. Release 0.5 has it.

**How it showed.** One `SERIALIZABLE` checkout failed. Five later inserts on that pooled connection were gone at the next launch.

**Cause.** SQLAlchemy changes the driver's level and then sets `read_uncommitted`. That waited for the mesh and failed, so the level was
never put back.

**Fix.** A change of level runs no SQL. There is no shared cache, so the pragma did nothing.

**Test.** `test_sqlalchemy_changes_a_connections_isolation_without_the_mesh`, in `bindings/tests/sqlite/test_frameworks_after_failures.py`.

**Cost.** `get_isolation_level` says `SERIALIZABLE` after `READ UNCOMMITTED` was asked for, which is what the program gets.

**What its tester tried.** 42 cases of stalls on each of SQLAlchemy 2.0 and 2.1. All passed.
