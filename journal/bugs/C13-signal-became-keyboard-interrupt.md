# A handler's exception became `KeyboardInterrupt`

Status: fixed

Found by: the review of release 0.3, by reading.

**How it showed.** 153 of 5,000 timer signals during `transact` raised `KeyboardInterrupt` in place of `TimeoutError`.

**Cause.** The handler ran on entry to the callback, before its `try`, and ctypes dropped the exception.

**Fix.** The library resumes a generator that already waits inside its `try`, in `transact` and in `withhold`.

**Test.** `test_what_a_handler_raises_on_the_way_into_a_body_comes_out_as_itself` in `bindings/tests/test_interruptions.py`.

**Cost.** A generator and a ctypes callback for each transaction.
