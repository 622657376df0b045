# A call right after a cancel succeeds, though the cancelled write was refused

Status: open

Found by: a tester of the second fixes to the SDK.

**How it shows.** `task.cancel()` returns True for a refused put of `tallyguard.aio`. A blocking put in the same turn of the loop
then succeeds, and the first key is absent. By reading, other threads' calls have the same window.

**Cause.** The call is abandoned only when the cancelled task next runs.

**Fix to try.** A future whose own `cancel()` abandons the call. That is not enough once the completion has been taken: the future
is then done, and `Task.cancel` does not cancel it. No fix has been tried, for lack of time.

**Test.** `test_no_call_succeeds_in_the_turn_in_which_a_refused_write_is_cancelled` in `bindings/tests/test_interruptions.py`,
which is expected to fail.
