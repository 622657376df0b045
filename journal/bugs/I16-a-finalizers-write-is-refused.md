# On Python 3.11, a finalizer's write can be refused

Status: fixed

Found by: a tester of the fixes of I08 to I11

**How it showed.** A `__del__` wrote on an autocommit connection, and got "the connection is in the middle of a write outside
BEGIN". Python only prints a finalizer's error, so its rows were missing. Release 0.3 did not refuse it.

**Cause.** Python 3.11 collects at any allocation, so also inside `sqlite3`'s `execute`, where the connection is marked as
writing. The mark does not say whether the statement has started.

**Fix.** While the mark is set, the package asks the VFS whether a write is unfinished, and refuses only then. It asks with a pragma whose answer is an
error message, so that no statement runs.

**Test.** `test_a_finalizer_may_write_wherever_the_collector_starts`, in `bindings/tests/sqlite/test_signals.py`. It can fail only on 3.11.

**Cost.** None outside such a nested call.

**Left open in release 0.4.** On 3.11 the collector can run while a write with `RETURNING` outside `BEGIN` gives its rows. That write really is unfinished, so the
finalizer's would return before its ack, as it did in release 0.3 (I02). It is refused. The test's last case shows it, and is expected to fail. Only keeping
the collector from running would help, and Python has no way to do that for one thread.

**Not built.** Turning the collector off for each write. That affects every thread, overlapping writes would keep it off, and turning it on again could
undo the program's own `gc.disable`. A `SAVEPOINT` would show whether a write is unfinished, but if its `RELEASE` failed, the outer write would return unacked.

**Closed by [the new driver](../python-sql-driver.md).** A statement runs to its end inside one native call, and its rows become objects only after
its ack. So the collector never meets an unfinished write. The test's last case now passes. Only a finalizer that runs inside one of its own
connection's SQL functions or closures is refused, as any call there is.
