# Greenlets left a thread withheld, and a commit returned with no ack

Status: fixed

Found by: a tester of the clients. It is in release 0.3.

**How it showed.** Under gevent, two `withhold` bodies waited in turn. From then on every plain commit of that thread returned at once,
and one was lost in an outage. While one body waited, other greenlets' commits did the same.

**Cause.** The work of a withheld call is kept for each thread, and each call put back what it had found, as if calls always nested.

**Fix.** A call takes out its own work, wherever that is. At each switch of greenlets, Python calls the new `tg_sqlite_stop_withholding`.
Every body in progress then goes on as plain code, and still confirms what it had done. If a call ends under a later one that was not
stopped, it fails in doubt and stops them all.

**Tests.** `bindings/tests/sqlite/test_greenlets.py`, and those in `crates/vfs/src/withheld.rs`. The first two fail without the
tracer. Those in Rust fail without the check of the order, and if only the innermost body is stopped.

**Cost.** A body shares no more syncs once it has switched, and is in doubt if it then fails. Each switch on a thread that has used
`withhold` makes one call into the library. A C program with coroutines must call the new function, as the header says: the library cannot
see a switch that ends before the body does.

**Rejected.** Telling coroutines apart by the address of the stack. Greenlets share one. And `tg_sqlite_pause_withholding` at each switch,
which needs calls that nest.
