# Python aborted at exit if a thread was in a body

Status: fixed

Found by: the review of release 0.3, by reading.

**How it showed.** `sys.exit(4)` became SIGABRT in 13 of 16 runs, so a fenced instance was restarted.

**Cause.** CPython ends a daemon thread with `pthread_exit`, which aborts when it unwinds into Rust's `catch_unwind`.

**Fix.** Each thread holds a gate of its own during `Volume.transact`'s body and during `withhold`. The exit takes
them all after its handlers (F92), so it waits for running bodies and stops new ones.

That left a body that ran for over 10 s, and the callback that looks up SQLite's functions, which has no gate. So the exit also
calls `tg_note_exit`. After that, a thread that unwinds out of a callback sleeps for ever at the library's edge. It keeps the turn to write, so a
finalizer's call would hang. If a body was running at `tg_note_exit`, every later call therefore fails
(`test_a_finalizer_does_not_wait_for_a_body_that_the_exit_gave_up_on`).

**Tests.** `test_an_exit_keeps_its_code_though_a_daemon_thread_is_in_a_body` and `test_an_exit_keeps_its_code_though_a_body_never_ends`,
in `bindings/tests/test_interruptions.py`.

**Cost.** An exit waits up to 10 s for bodies, and C has one more function. It rests on `pthread_exit` running a Rust destructor,
which it does with glibc, though Rust does not promise it. The second test fails if that changes.

**Rejected.** Stopping every thread that unwinds, since a C++ exception in a body would then hang a running program.
Waiting without a limit, which lets a stuck body keep a fenced program from exiting. `os._exit`, which needs the exit code
that an exit handler is not told.

**C++ exceptions.** One that left a body aborted the program, since Rust cannot catch it. In C++ the header now catches it on the program's side, for
bodies, loaders, SQL functions and aggregates, and the call fails with its text. A body does that through `tg_tx_fail`. The test is
`test_a_program_outlives_an_exception_in_a_callback`, in `bindings/tests/test_c.py`.

Throwing it again after the call was rejected: from a queue it would come before the mesh has confirmed what the body read. Catching it
in the library would make every build need a C++ compiler. A collation fails through `tg_sql_fail`, with no call. Each different SQL
function and context keeps about 80 bytes for good.

**What its tester tried.** Exceptions with an empty, a very long and a non-UTF-8 text each failed their call, and saved nothing.

**What a later tester tried.** A C++ collation threw at random in 433 of 700 writes, `REINDEX`es and `VACUUM`s, in transactions and outside. Each failed and changed nothing, and the index stayed sound.
