# An `asyncio` volume's `close` dropped the SQL calls in flight

Status: fixed

Found by: the tester of SQL, on release 0.5

**How it showed.** The close succeeded, and 199 of 200 earlier inserts failed.

**Cause.** The volume knew nothing of its connections' queues.

**Fix.** A volume and its connections share [one order of calls](../python-call-order.md). A close runs after every earlier call.

**Test.** `test_a_volumes_close_waits_for_the_earlier_sql_calls`, in `bindings/tests/sqlite/test_asyncio_sql.py`.

**Cost.** A close takes as long as those calls.

**What failed.** The first version hung. A later call waited for the close while it held the lock that an earlier call needed in order to
start. That lock is gone.

**What its tester tried.** A close beside 200 calls on two connections. All succeeded, and a later call was refused.
