# An `asyncio` `delete_database` ran only when awaited, and erased a later commit

Status: fixed

Found by: the tester of the clients, on release 0.5

**How it showed.** A table that was made and acked after the call was gone. `destroy` and `close` started late too.

**Cause.** They were `async def`, unlike the other calls.

**Fix.** They and `connect` take their places in [the order of calls](../python-call-order.md) before they return.

**Test.** `test_a_deletion_of_a_database_has_its_place_among_the_calls` and `test_no_call_overtakes_the_end_of_its_volume`, in
`bindings/tests/sqlite/test_asyncio_sql.py`.

**Cost.** `gather(work(), volume.close())` now closes before `work` starts.

**What its tester tried.** Forty rounds of write, close, delete and connect, with none awaited in between. The order held.
