# `rollback()` erased the cause of a wrapped error

Status: fixed

Found by: a tester of the fixes of I08 to I11

**How it showed.** A program raised an error of `sqlite3` from a plain cursor's, and rolled back. `cause` then gave None for a
fenced instance. Release 0.3 was right.

**Cause.** The cause was kept on the outer error, and looked for on the inner one.

**Fix.** It is kept on the inner one.

**Test.** `test_a_rollback_leaves_the_cause_of_a_wrapped_error`, in `bindings/tests/sqlite/test_signals.py`.

**Cost.** None.
