# Python hung at its exit

Status: fixed

Found by: a tester of the fixes to the SDK. It came from the fix of C08, and was never released.

**How it showed.** A daemon thread logged through a handler that called `transact`. `sys.exit(4)` never ended.

**Cause.** The gates closed in an exit handler. The thread stopped at its gate with the log handler's lock, and
`logging.shutdown`, which ran later, waited for that lock.

**Fix.** The gates close after every exit handler, in the finaliser of an object that only `atexit` holds.

**Test.** `test_an_exit_handler_may_wait_for_another_threads_transaction` in `bindings/tests/test_interruptions.py`.

**Cost.** It rests on CPython letting go of its exit handlers before it ends daemon threads, which is not documented. The test
of C08 fails if that changes.

**Rejected.** Raising `SystemExit` at a closed gate. It frees the locks, but an exit handler that has a worker save its last
records would lose them.
