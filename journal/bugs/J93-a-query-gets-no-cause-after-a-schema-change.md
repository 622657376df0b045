# An open query got no cause if its transaction had changed the schema

Status: fixed

Found by: a tester of the fix of J91

**How it showed.** As in J91, after a `CREATE TABLE`. The fetch failed with "abort due to ROLLBACK", and no cause. No data was wrong.

**Cause.** `fetching` looked only for `SQLITE_FULL`. After a schema change SQLite trips cursors with `SQLITE_ABORT_ROLLBACK`.

**Fix.** It looks for both.

**Test.** The schema case of `test_what_is_open_during_a_silent_rollback_fails_with_its_cause`, in `bindings/tests/sqlite/test_failures.py`.

**Cost.** One more round trip after that error.
