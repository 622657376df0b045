# On Python 3.11, a finalizer's write can be refused

Status: open

Found by: a tester of the fixes of I08 to I11

**How it showed.** A `__del__` wrote on an autocommit connection, and got "the connection is in the middle of a write outside
BEGIN". Python only prints a finalizer's error, so its rows were missing. Release 0.3 did not refuse it.

**Cause.** Python 3.11 collects at any allocation, so also inside `sqlite3`'s `execute`, where the connection is marked as
writing. The mark does not say whether the statement has started.

**Why it is open.** Two fixes were weighed, and neither was built. Turning the collector off for each write affects every thread,
and overlapping writes would keep it off. A `SAVEPOINT` would show whether a write is unfinished, but if its `RELEASE` failed, the
outer write would return unacked. A sound fix needs the library to say whether the connection has an unfinished write.

**Test.** `test_known_issue_a_finalizer_may_write_wherever_the_collector_starts`, in `bindings/tests/sqlite/test_signals.py`.
