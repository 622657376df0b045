# SQLAlchemy's mark of a running hook outlived it

Status: fixed. The fix below and its test went with [the dialect's emulation](../foreign-keys-in-sqlalchemy.md#what-replaced-it).

Found by: the second tester of volumes. The fix of X266 caused it.

**How it showed.** A task that a hook had started got failures in doubt for good, and unclosed sessions kept their connections.

**Cause.** The mark was a strong reference, which only an event cleared.

**Fix.** A weak one left X361. The fix of [X332](X332-a-hooks-own-call-to-the-volume.md) has removed the mark.

**Test.** `test_a_session_whose_hook_has_raised_is_not_kept_alive`, in `bindings/tests/sqlite/test_frameworks.py`.

**Cost.** None.
