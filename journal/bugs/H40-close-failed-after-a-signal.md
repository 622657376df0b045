# Python's `close` failed for good after a signal

Status: fixed

Found by: a tester of the fixes to the SDK. It came from the fix of H32, and was never released.

**How it showed.** A signal's handler called `close`, or raised, as a close returned. Every later one failed, though the first had succeeded. A body's `close`
also hung, if another thread's was waiting for that body.

**Cause.** The outcome was recorded only after the handler had run. The lock was held while the library waited for the body.

**Fix.** The call and its record are one step of the interpreter. A body that cannot have the lock gets an error.

**Tests.** `bindings/tests/test_closing.py`.

**Cost.** None.
