# An `asyncio` `executemany` in doubt passed for SQLite's own error

Status: fixed

Found by: the tester of the drivers, on release 0.5

**How it showed.** `tallyguard.cause` gave `None`, so a retry saved the rows twice.

**Cause.** `executemany` and `executescript` passed on the bare error of a closure, which `cause` did not know.

**Fix.** Both raise `OperationalError`, as `execute` does. `cause` gives back a volume's error that it is given.

**Test.** `test_a_failure_of_the_volume_is_sqlite3s_error_with_the_true_flags`, in `bindings/tests/sqlite/test_asyncio_sql.py`.

**Cost.** None.

**What failed.** Keeping a full volume's refusal out of doubt. The engine puts every failure of a closure in doubt, which errs on the safe
side.

**What its tester tried.** Scripts in a stall, which were in doubt, and under a held lock, which were not.
