# Two event loops that took turns on a thread leaked descriptors

Status: fixed

Found by: a tester of the clients, by reading

**How it showed.** Each change of loop left one more descriptor open, until that loop was closed.

**Cause.** A thread remembered only its latest loop's queue (C10). The other loop kept its own alive, and got a new one too.

**Fix.** A volume finds each loop's queue in a table, which keeps neither alive.

**Test.** `test_asyncio_loops_that_take_turns_keep_no_more_descriptors`, in `bindings/tests/test_asyncio.py`.

**Cost.** None.
