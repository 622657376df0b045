# A repeated SQLAlchemy closure drops a change that was made outside it

Status: no bug (SQLAlchemy's own backend does the same)

Found by: the tester of the drivers' fixes. The fix of W51 brought it about.

**How it showed.** A program debited an object, and then added it in a closure that failed once. The second try saved no debit. Release 0.5
saved it if the failure came before any flush, and lost it otherwise.

**Cause.** A rollback expires every object that the session had loaded.

**What was done.** The manual and the changelog say to change objects only in the body. Restoring such changes would differ from
`sessionmaker.begin`, and would apply a body's own `-=` twice.

**Test.** `test_sqlalchemy`, in `bindings/tests/sqlite/test_same_programs.py`, compares the two backends.
