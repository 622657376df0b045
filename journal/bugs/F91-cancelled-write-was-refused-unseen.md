# A cancelled write was refused unseen

Status: fixed

Found by: a tester of the fixes to the SDK.

**How it showed.** With the nodes paused, 300 large puts of `tallyguard.aio` timed out in `asyncio.wait_for`. A later put
succeeded, and about 165 of the keys were absent.

**Cause.** The loop took each completion, which counted as seeing its refusal, and threw it away if its task was cancelled.

**Fix.** A cancelled call goes to `tg_queue_abandon`, which ends the instance if it is a refused write. That covers a task that
is cancelled after its completion was taken, and no other task's error excuses it.

In Rust, and when a C queue was freed, another task's error on the thread still excused the drop. That exception is gone (A15).

**Tests.** `test_no_call_succeeds_after_a_refused_write_was_cancelled` in `bindings/tests/test_interruptions.py`, and
`no_other_error_excuses_a_dropped_refusal` in `crates/sdk/tests/volume/handles.rs`.

**Cost.** One more function in C. A server that cancels a refused write ends with exit code 1, even if a `TaskGroup` cancelled
it for another's error. A cancellation searches the loop's calls in flight.

**Rejected.** Ending the instance when the loop takes the completion. Another thread's call could succeed first.

**Since.** In `asyncio` the method itself raises a refusal, so none is left to cancel. [H35](H35-unread-tasks-hid-refused-writes.md) names the
tests that replaced those in Python.
