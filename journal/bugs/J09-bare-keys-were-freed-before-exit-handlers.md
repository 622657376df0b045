# Python freed bare keys before an exit handler

Status: fixed

Found by: a tester of the clients

**How it showed.** A handler that was given to `atexit` before the volume was opened could not seal its last save: "the handle is not of a key".

**Cause.** `weakref.finalize` runs each finalizer from an exit handler of its own, unless it is told not to.

**Fix.** It is told so for `Key`, `Draft` and `Synced`.

**Test.** `test_an_exit_handler_may_use_a_bare_volumes_handles`, in `bindings/tests/test_closing.py`.

**Cost.** A key that the program holds until its exit ends with the process, and is not erased first.
