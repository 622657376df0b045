# Python aborted at exit if a thread was in a body

Status: fixed

Found by: the review of release 0.3, by reading.

**How it showed.** `sys.exit(4)` became SIGABRT in 13 of 16 runs, so a fenced instance was restarted.

**Cause.** CPython ends a daemon thread with `pthread_exit`, which aborts when it unwinds into Rust's `catch_unwind`.

**Fix.** Each thread holds a gate of its own during `Volume.transact`'s body and during `withhold`. An `atexit` hook takes
them all, so it waits for running bodies and stops new ones.

**Test.** `test_an_exit_keeps_its_code_though_a_daemon_thread_is_in_a_body` in `bindings/tests/test_interruptions.py`.

**Cost.** An exit waits up to 10 s for bodies. One that runs longer, and wakes in the moment that the interpreter is taken
down, can still abort it. An exit handler that was registered before the package was imported must not wait for another
thread's transaction.

**Rejected.** Parking the thread in the C library when it unwinds. A C++ exception in a body would then hang the program.
