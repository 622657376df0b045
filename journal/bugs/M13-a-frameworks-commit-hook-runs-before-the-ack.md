# Inside `withhold`, a framework's commit hook runs before the ack

Status: open

Found by: a tester of the clients. Release 0.3 has the same cause.

**How it shows.** The manual says to wrap a framework's transaction in `withhold`. Django's `on_commit` and SQLAlchemy's `after_commit` then run in the body. On a replaced instance the hook
ran, the call raised `fenced`, and the row was never saved.

**Cause.** In a body, `COMMIT` returns before its ack. That is all that `withhold` is for, and the framework runs its hooks as soon as `COMMIT` returns.

**Why there is no fix.** A hook is the program's own code, so it lets something out of the body, which the manual has always forbidden. The package cannot tell it from the body's next step,
short of patching each framework, or of a `COMMIT` that waits, which is the same as leaving `withhold` out. The manual now names these hooks.

**Test.** `test_known_issue_djangos_commit_hook_waits_for_the_ack_inside_withhold`, in `bindings/tests/sqlite/test_frameworks.py`, is expected to fail.
