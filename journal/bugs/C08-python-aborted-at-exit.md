# Python aborted at exit if a thread was in a body

Status: partly fixed

Found by: the review of release 0.3, by reading.

**How it showed.** `sys.exit(4)` became SIGABRT in 13 of 16 runs, so a fenced instance was restarted.

**Cause.** CPython ends a daemon thread with `pthread_exit`, which aborts when it unwinds into Rust's `catch_unwind`.

**Fix.** Each thread holds a gate of its own during `Volume.transact`'s body and during `withhold`. The exit takes
them all after its handlers (F92), so it waits for running bodies and stops new ones.

**Test.** `test_an_exit_keeps_its_code_though_a_daemon_thread_is_in_a_body` in `bindings/tests/test_interruptions.py`.

**Cost.** An exit waits up to 10 s for bodies.

**What is left.** A body that runs longer, and wakes while the interpreter is taken down, still aborts it.
`test_an_exit_keeps_its_code_though_a_body_never_ends` shows it, and is expected to fail. With no limit, a stuck body would keep
a fenced program from exiting. `os._exit` would need the exit code, which an exit handler is not told.

**Rejected.** Parking the thread in the C library when it unwinds. A C++ exception in a body would then hang the program.
