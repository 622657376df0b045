# A call right after a cancel succeeded, though the cancelled write was refused

Status: fixed

Found by: a tester of the second fixes to the SDK.

**How it showed.** `task.cancel()` returned True for a refused put of `tallyguard.aio`. A blocking put in the same turn of the loop
then succeeded, and the first key was absent. Other threads' calls had the same window.

**Cause.** The call was abandoned only when the cancelled task next ran.

**Fix.** The future's own `cancel()` abandons the call. We had thought that too little once the future is done, but `Task.cancel`
calls it then too. Closing the call's coroutine also abandons it. Successes that the loop had taken with the refusal, and not yet
given to their tasks, become that error, so `tg_queue_abandon` now fails when it ends the instance.

A call is dropped when the cancellation reaches it. Python 3.11's `wait_for` runs it in a task of its own, and passes an outer
task's cancellation on one turn later.

**Tests.** `test_no_call_succeeds_in_the_turn_in_which_a_refused_write_is_cancelled` and the two after it, in
`bindings/tests/test_interruptions.py`.

**Cost.** Each call's future is of a subclass, which `asyncio` handles a little more slowly. This was not timed.

**Since.** In `asyncio` the method itself raises a refusal, so none is left to cancel. [H35](H35-unread-tasks-hid-refused-writes.md) names the
tests that replaced those in Python.
