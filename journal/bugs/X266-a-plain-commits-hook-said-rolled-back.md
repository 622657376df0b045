# A hook of SQLAlchemy's plain `commit` still failed as `rolled_back`

Status: fixed

Found by: the tester of full disks. Release 0.5 has it.

**How it showed.** A payment was made twice.

**Cause.** X241's fix covered only `transact`.

**Fix.** The dialect notes when a session's `after_commit` hooks run, and puts its failures in doubt meanwhile.

**Test.** `test_a_hook_that_fails_after_the_commit_does_not_say_that_nothing_was_saved`, in `bindings/tests/sqlite/test_frameworks.py`.

**Cost.** Two listeners on every `Session`.

**What its tester tried.** The first script, and other kinds of hook, which showed X332 and X333.
