# The hook of a session that had joined a used connection failed with no doubt

Status: fixed

Found by: the tester of SQL's fixes. The fix of X332 brought it back, and release 0.5 has it.

**How it showed.** The row was saved, and the error said `rolled_back` or nothing.

**Cause.** A commit told only the connection's first session, and under `AUTOCOMMIT` a joined session makes none.

**Fix.** It tells every session that takes part. One whose connection has no transaction counts as saved from the start.

**Test.** `test_nor_does_that_of_a_session_which_has_joined_a_used_connection`, in `bindings/tests/sqlite/test_frameworks.py`.

**Cost.** None.
