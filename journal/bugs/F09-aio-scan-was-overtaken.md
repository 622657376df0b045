# `tallyguard.aio`'s `scan` was overtaken by a later write

Status: fixed

Found by: a tester of the clients.

**How it showed.** `gather(scan(...), delete(...))` gave an empty scan 200 times of 200.

**Cause.** `scan`, `usage` and `close` went to a thread, while other calls started on the loop at once.

**Fix.** `scan` and `usage` start on the loop's queue, by `tg_start_scan` and `tg_start_get_usage`. Once a close or a destroy
has begun, later calls on the queue are refused. `attest` and `prove` stay on a thread, since a later quote is as true.

**Test.** `test_asyncio_makes_its_calls_in_the_order_in_which_they_start` in `bindings/tests/test_asyncio.py`.

**Cost.** Two more functions in the C library. A large `scan` is copied on the loop, so use `items` for many keys.
