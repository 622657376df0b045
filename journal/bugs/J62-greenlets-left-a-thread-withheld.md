# Greenlets left a thread withheld, and a commit returned with no ack

Status: fixed

Found by: a tester of the clients. It is in release 0.3.

**How it showed.** Under gevent, two `withhold` bodies waited in turn. From then on every plain commit of that thread returned at once,
and one was lost in an outage. While one body waited, other greenlets' commits did the same.

**Cause.** The work of a withheld call is kept for each thread, and each call put back what it had found, as if calls always nested.

**Fix.** A call takes out its own work, wherever that is. A process with coroutines calls the new `tg_sqlite_stop_withholding`, as Python does when
greenlet is loaded. If a call ends under a later one without that, it fails in doubt and stops all withholding.

**Tests.** `bindings/tests/sqlite/test_greenlets.py`, and the one in `crates/vfs/src/withheld.rs`.

**Cost.** See J15, and L01 for C.

**Later.** In C, that was unsafe unless the program made the call, so L01 made it the default. What Python could still miss is in J19.

**What failed.** Stopping the bodies in progress at each switch, from greenlet's tracer (J15).

**Rejected.** Telling coroutines apart by the address of the stack. Greenlets share one. And `tg_sqlite_pause_withholding` at each switch,
which needs calls that nest.
