# SQLAlchemy's mark of a running hook outlived it

Status: partly fixed (X361 is left)

Found by: the second tester of volumes. The fix of X266 caused it.

**How it showed.** A task that a hook had started got failures in doubt for good, and unclosed sessions kept their connections.

**Cause.** The mark was a strong reference, which only an event cleared.

**Fix.** It is a weak one, and counts only while the session still has that transaction.

**Test.** `test_a_session_whose_hook_has_raised_is_not_kept_alive`, in `bindings/tests/sqlite/test_frameworks.py`.

**Cost.** None.
