# `transact` failed in a finalizer as Python exited

Status: fixed

Found by: a tester of the fixes of I08 to I11

**How it showed.** It raised `ImportError`, and the last save was not made. Release 0.3 was right.

**Cause.** Each call ran an `import`.

**Fix.** That import is made once, when a database is first named. Python 3.12 may still close the connection before the program's
finalizer runs, as it does with any connection.

**Test.** `test_a_closure_needs_no_import`, in `bindings/tests/sqlite/test_signals.py`.

**Cost.** None.
