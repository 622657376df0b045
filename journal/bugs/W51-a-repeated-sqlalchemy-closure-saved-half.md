# A repeated SQLAlchemy closure saved the debit without the payment

Status: fixed

Found by: the tester of the drivers, on release 0.5

**How it showed.** The first try failed after a flush. The second sent no `INSERT`, and succeeded.

**Cause.** A failure only closed the session, so its flushed objects passed for saved ones.

**Fix.** Every failure, that of the commit too, rolls the session back.

**Test.** `test_sqlalchemy`, in `bindings/tests/sqlite/test_same_programs.py`.

**Cost.** As on SQLAlchemy's own backend, the rollback also discards changes to older objects (X65).

**What its tester tried.** Nine kinds of failure, each with four kinds of savepoint. The object was saved each time, unless the body itself
had closed the session.
