# A commit hook's failure said that nothing was saved

Status: fixed

Found by: the tester of the clients. Release 0.5 has it.

**How it showed.** A payment committed, and its hook met a stall. The error was not in doubt, so the caller paid again.

**Cause.** The error had the flags of the hook's own statement.

**Fix.** A failure of the volume in a hook is in doubt, after Django's `transact` and `atomic`, and SQLAlchemy's `transact`.

**Test.** `test_a_hook_that_fails_after_the_commit_does_not_say_that_nothing_was_saved`, in `bindings/tests/sqlite/test_frameworks.py`.

**Cost.** None.

**What its tester tried.** Its script, and SQLAlchemy's plain `commit`, which showed X266.
