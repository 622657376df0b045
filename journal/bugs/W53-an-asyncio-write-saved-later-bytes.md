# An acked `asyncio` SQL write saved a buffer's later bytes

Status: fixed

Found by: the testers of the drivers and of the clients, on release 0.5

**How it showed.** A program read chunks into one `bytearray`, and nearly every row held another chunk.

**Cause.** The method copied only the row. Its values were read, and its adapters run, on the worker thread.

**Fix.** The method binds the values itself, with the blocking driver's code (`BoundRows`). A failure to bind is the call's result.

**Test.** `test_a_call_saves_the_values_that_it_was_given`, in `bindings/tests/sqlite/test_asyncio_sql.py`.

**Cost.** Adapters run on the event loop, and the values are copied once more.

**What its tester tried.** A `memoryview` in a dict that changed after the call, and wrong counts and types of parameters. All were right.
