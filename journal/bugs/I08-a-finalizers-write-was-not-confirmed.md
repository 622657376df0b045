# A finalizer's write during a closure succeeded on a fenced instance

Status: fixed

Found by: a tester of the fixes of I01 to I05

**How it showed.** The collector ran a finalizer during an unrelated closure. Its insert succeeded, and was in no later boot.
Release 0.3 has it too.

**Cause.** The whole thread was withheld.

**Fix.** A callback in `gc.callbacks` pauses the withholding for each collection (I07). It runs no bytecode, since Python would
drop a signal's exception there.

**Tests.** `test_code_that_cuts_into_a_body_waits_for_the_mesh`, in `bindings/tests/sqlite/test_signals.py`.

**Cost.** Two calls into the library for each collection.

**Limits.** A finalizer that runs because the body drops the last reference is the body's own call.
