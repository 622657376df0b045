# `cause` was None under Django's async calls

Status: fixed

Found by: a tester of the clients

**How it showed.** `acreate` failed in an outage and its row was saved, but the error passed for SQLite's own.

**Cause.** The cause waited on the thread that ran the statement.

**Fix.** `tallyguard.Connection` and its cursors put it on the exception as they raise that.

**Tests.** `test_djangos_async_calls_have_a_cause`, in `bindings/tests/sqlite/test_frameworks.py`.

**Cost.** None. Such an error now gives its cause each time that it is asked.
