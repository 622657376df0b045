# An `asyncio` stream took 2,000 rows at once, however long they were

Status: fixed
Found by: `scripts/bench-large` with values of 1 MiB

**How it showed.** A scan with `db.stream` gave one row a second, since its first row came only after the whole table had been read. A longer table would have taken 2 GB of memory.

**Cause.** The engine bounds a batch by its bytes, but `stream` called `fetchmany(2000)`, which joins batches.

**Fix.** It takes at most one of the engine's batches from the worker thread at a time.

**Test.** `test_a_stream_of_long_rows_takes_little_memory`.
