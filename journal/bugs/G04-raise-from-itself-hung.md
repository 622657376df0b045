# `raise e from e` in a body spun for ever

Status: fixed

Found by: a tester of the second fixes to SQLite

**How it showed.** `withhold`, `transact` and `executemany` never returned if the program raised an exception that was its
own cause.

**Cause.** The search for SQLite's error followed `__cause__` round the cycle.

**Fix.** It stops at an exception that it has seen.

**Tests.** `test_an_exception_that_is_its_own_cause_comes_out`, in `bindings/tests/sqlite/test_failures.py`.

**Cost.** None.

**Seen to fail.** With the check taken out, the test's first call never returns.
