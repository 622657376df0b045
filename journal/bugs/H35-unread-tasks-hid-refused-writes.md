# In asyncio, a task that nobody reads hides its refused write

Status: fixed

Found by: testers of the fixes to the SDK. It is in release 0.3.

**How it showed.** 300 large puts were started as tasks that nobody kept. A later put succeeded, and up to 189 keys were absent. The same
happened when a `gather` was cancelled after its put had ended, and when a loop was closed with the put pending.

**Cause.** A refusal counts as seen once its task has it.

**Fix.** A write is made, or refused, by its method, before any task exists. The coroutine that it returns only waits for the mesh. So a
later success vouches for every write whose method returned, and `aio` no longer watches for cancels, closed coroutines or closed loops.

- A call starts on a *holding* queue of the C library, which belongs to no loop, and moves to a loop's queue when it is first awaited. Starting
  on the running loop's queue would save a call into the library. But there may be no loop, as with `run_coroutine_threadsafe`, or another loop may await
  the call while the first is blocked.
- A limit is raised before the mesh has confirmed the state that it was found in, so it has no figures, and replaces the body's own error.
- Reads are made by their methods too. Otherwise `gather(get, put)` would see its own later put. A read's refusal loses nothing, so it is still raised
  by the `await`.

One case is left to the program: its own coroutine calls `put`, gets the refusal, and dies unread. No library can tell that from a handled error
(H42). The manual recommends `TaskGroup`.

**Tests.** `bindings/tests/test_unread_tasks.py` runs the other 16 ways to lose a task, and three more, with a refused write and with an accepted one.
`bindings/tests/test_asyncio.py` has the limits, the backlog and cancels.

**Cost.** One more call into the library for each call. `gather(return_exceptions=True)` no longer collects a refusal, and a semaphore paces only
writes whose methods are called inside it.

**The first fix** gave up the calls of a loop that was closed, and left 17 cases open.

**What failed.** 6f1bea5 followed the error until it reached the program. It looked at the frames that the error passed, replaced three methods
of its task, gave `gather` and `shield` a copy to see whether they kept it, and ended the instance if the error was freed first or its task
cancelled. A success waited six turns of the loop while a refusal was unread, so that a task's callbacks could drop it first. That took three functions in C.

It caught 13 of the 17 cases, but not the commonest, a dropped task whose own coroutine awaits the write. And it harmed programs that
read every result: their callers resumed out of order (H41), and their instances were ended (H42). Both came from guessing what `asyncio`
does with an error, and when, so it was removed.

**Rejected.**

- Ending the instance whenever a refusal reaches a task directly, or is freed without having been raised again. A program that awaits
  `gather(return_exceptions=True)` and tests its results with `isinstance` runs no code of ours, so its error lives and dies as an unread one does. Every
  program that repeats its refused writes in that way would end.
- Acting on `asyncio`'s own "never retrieved". It goes only to the loop's exception handler, which is the program's, and may come after later
  calls have succeeded. `gather` and `shield` silence it.
