# A write that was busy could go on unconfirmed

Status: fixed

Found by: the developer of the fix of H53, by reading

**How it showed.** In C, inside `BEGIN`, a write was `SQLITE_BUSY` and was not reset. Another write of that connection then took the lock.
By the source, stepping the first again would give its count with no confirmation, though it could commit nothing.

**Cause.** SQLite does not trace a statement that goes on, so the guard confirms it at its lock. It needed none any more.

**Fix.** No other write may take the lock while one that was busy is unfinished.

**Tests.** `test_no_write_takes_the_lock_past_one_that_was_busy`, in `bindings/tests/sqlite/test_steps.py`.

**Cost.** Such a program must reset the first write, as it must before `COMMIT` anyway.
