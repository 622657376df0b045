# In Python, a signal's exception left a lock held

Status: fixed

Found by: a tester of the clients

**How it showed.** A handler raised `TimeoutError` in the main thread's `transact`. After 36 to 1,903 of those, every other thread on that connection hung.

| Python | Cause | Fix |
|---|---|---|
| 3.13 | The jump in a comprehension's filter lies outside the exception table, so an exception there skips `__exit__`. | `_leave` uses `filter`. |
| 3.14 | A handler can run between a native `__enter__` and its block. | Each lock of a `with` is a `ReentrantLock`. Its `__enter__` is in Python, and no handler runs once that has the lock. |
| All | `close` and `destroy` called `acquire` before their `try`. This was found by reading. | They take the lock with no call after it. |

The tester's script now passes on 3.13.16 and 3.14.8, twice each, with over 5,000 time-outs a run.

**Test.** `test_a_signals_exception_leaves_no_lock_held`, in `bindings/tests/test_interruptions.py`. Its handler trips the signal again as it returns, and so
raises at each place in turn where the interpreter really looks. Without the fix, one of its five cases fails on 3.11, two on 3.13, and all on 3.14.
CI has only 3.11, so run it with `TALLYGUARD_PYTHON` for each new version.

**Cost.** One more call in Python for each lock that is taken, about 0.3 microseconds. The fix relies on where CPython looks for signals, which it does not document.
