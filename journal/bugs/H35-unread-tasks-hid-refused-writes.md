# In asyncio, a task that nobody reads hides its refused write

Status: partly fixed

Found by: testers of the fixes to the SDK. It is in release 0.3.

**How it showed.** 300 large puts were started as tasks that nobody kept. A later put succeeded, and up to 189 keys were absent. The same
happened when a `gather` was cancelled after its put had ended, and when a loop was closed with the put pending.

**Cause.** A refusal counts as seen once its task has it.

**Fix.** Closing a loop gives up every call whose caller has not resumed, and frees its queue. As with a cancel (F91), it is then certain
that nobody will get the error.

**Tests.** `test_closing_a_loop_drops_its_calls` in `bindings/tests/test_unread_tasks.py`.

**Cost.** Each call enters a set and leaves it.

**Still open.** A task has ended with the refusal, and nobody reads it: the task was dropped or only waited for, or it is inside a `gather`,
`shield`, `wait_for`, `as_completed` or `run_coroutine_threadsafe` that was dropped, left or cancelled, or a `gather` has already raised another error.
`test_no_call_succeeds_once_nobody_can_read_a_refusal` has 17 such cases, and each is expected to fail. Where nothing at all has asked the task for its error,
`asyncio` logs "Task exception was never retrieved".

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
