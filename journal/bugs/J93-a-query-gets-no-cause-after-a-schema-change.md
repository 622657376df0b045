# An open query gets no cause if its transaction has changed the schema

Status: open

Found by: a tester of the fix of J91

**How it shows.** As in J91, after a `CREATE TABLE`. The fetch fails with "abort due to ROLLBACK", and no cause. No data is wrong.

**Cause.** `fetching` looks only for `SQLITE_FULL`. After a schema change SQLite trips cursors with `SQLITE_ABORT_ROLLBACK`.

**Test.** The schema case of `test_what_is_open_during_a_silent_rollback_fails_with_its_cause`, in `bindings/tests/sqlite/test_failures.py`, is expected to fail.
