# `tallyguard.aio` leaked threads and descriptors

Status: fixed

Found by: the review of release 0.3, by reading.

**How it showed.** 300 cancelled `wait_ended` calls left 300 threads, and 300 wrappers of one volume left 300 descriptors.

**Cause.** Each call had a thread that nothing could stop, and each wrapper a queue that the loop kept alive.

**Fix.** All wrappers of a volume share one watching thread, and one queue for each loop.

**Test.** `test_asyncio_keeps_no_thread_or_descriptor_for_a_request` in `bindings/tests/test_asyncio.py`.

**Cost.** None.
