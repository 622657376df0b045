# Under gevent, the new lock kept no greenlet out

Status: fixed

Found by: a tester of the fix of [M32](M32-a-signals-exception-left-a-lock-held.md), which brought it. No release had it.

**How it showed.** After `patch_all`, a greenlet's query on a shared connection ran inside another's statement. It saw a row that was never committed, and a stale one on a replaced instance.
`Volume.transact` was refused, and a thread pool could hang the process.

**Cause.** M32's lock is native, so the system's thread owns it. `threading.RLock`, which it replaced, gives a lock that a greenlet owns once gevent has patched it.

**Fix.** The package takes the lock that `threading` makes, unless that is the native one. The tester's two scripts pass.

**Test.** `bindings/tests/sqlite/test_gevent.py`, the first to run the real gevent.

**Cost.** A lock of gevent's is written in Python, so M32's guard against a signal's exception does not cover it. That is as in release 0.3.
