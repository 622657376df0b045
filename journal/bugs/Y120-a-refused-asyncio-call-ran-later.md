# An asyncio SQL call that was refused for lack of a thread ran later

Status: fixed

Found by: the fixer of SQL, from a tester's lead. Release 0.5 has it.

**How it showed.** `execute` raised `RuntimeError`, and its row was saved with the next call.

**Cause.** `ThreadPoolExecutor.submit` queues the call before it starts the thread, and leaves it there if that fails.

**Fix.** Each thread is started with a dummy before it is given a call.

**Test.** `test_a_call_that_is_refused_for_lack_of_a_thread_never_runs`, in `bindings/tests/sqlite/test_asyncio_sql.py`.

**Cost.** A connection has its first thread from `connect` on.

**What its tester tried.** With threads refused at random, just the accepted calls ran, in order. A refused `connect` now leaves its database open until a collection (X446).
