# In asyncio, a task that nobody read hid its refused write

Status: partly fixed

Found by: a tester of the fixes to the SDK. It is in release 0.3.

**How it showed.** 300 large puts were started as tasks that nobody kept. A later put succeeded, and up to 189 keys were absent. The same
happened when a `gather` was cancelled after its put had ended, and when a loop was closed with the put pending.

**Cause.** A refusal counted as seen once its task had it.

**Fix.** It counts as seen only when it reaches the program (`_unread.py`): it is raised through one of the program's frames, the
program asks its task for it, or `asyncio` passes it on. The instance ends if the error is freed before that, or its task is cancelled. `gather`
and `shield` also ask for errors only to throw them away, so they get a copy, and we see whether they keep it. A success waits six turns of the
loop while a refusal is unread, so that a task's callbacks can drop it first. Closing a loop frees its queue.

**Tests.** `bindings/tests/test_unread_tasks.py`, with the collector of cycles off. Its tables also pass on Python 3.12 and 3.13.

**Cost.** Three more functions in C. A `gather` without `return_exceptions` ends the instance at its second refusal, as a loop with `?` does in
Rust. A task that is in a cycle of the program's counts as held until it is collected. Three methods of such a task are replaced on the instance.

**Still open.** A `gather`, `shield` or `run_coroutine_threadsafe` whose own future is still held when it ends has passed the error on, even if it
is then dropped unread. A `shield` is always held that long, by its own callback. A program that awaits
a finished `gather` and tests its results with `isinstance(result, Exception)` runs no code of ours either, so the error's life is the same in both.
`test_no_call_succeeds_after_a_finished_gather_was_dropped_unread` is expected to fail.

**Rejected.** Ending the instance whenever a refusal reaches a task directly, or is freed without having been raised. That would close the last case, but
would end every program that uses `gather(return_exceptions=True)` to repeat its refused writes.
