# An asyncio `connect` that was refused for lack of a thread left its database open

Status: fixed

Found by: the tester of SQL's fixes. The fix of Y120 caused it.

**How it showed.** `delete_database` was refused until Python collected its cycles.

**Cause.** The exception's traceback kept the blocking connection.

**Fix.** That is closed.

**Test.** `test_nor_does_such_a_connect_leave_its_database_open`, in `bindings/tests/sqlite/test_asyncio_sql.py`.

**Cost.** None.
