# A signal released another thread's unacked commit

Status: fixed

Found by: the review of release 0.3, by reading.

**How it showed.** The main thread ran other threads' SQL closures and waited for the mesh, and a signal's handler raised.
A worker's `transact` returned with nothing acked, or got the main thread's `TimeoutError` for a commit that landed.

**Cause.** A call counted as a success unless a failure was copied into it, and the copying could fail.

**Fix.** A call is released only if it is marked as confirmed. Only the package's own `Error` is shared, and any other
interruption leaves the others `Unavailable` and in doubt. The main thread also runs no closure but its own: a handler can
raise just after another thread's `COMMIT`, where nothing tells its exception from the closure's.

**Test.** `test_a_signal_in_the_main_thread_releases_no_other_threads_transaction` in `bindings/tests/test_interruptions.py`.

**Cost.** When the main thread is first in line, the others' closures wait for one more hand-over.
