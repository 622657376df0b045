# In asyncio, a refusal that the program read ended the instance

Status: fixed

Found by: a tester of the fix to H35. It was in no release.

**How it showed.** The instance ended when a program read the refusal of a `run_coroutine_threadsafe` in a callback, or now and then from a second
loop. It also ended when a program waited for a task, cancelled it, and then asked for its error.

**Cause.** An error counted as unread if it was freed on the loop's thread outside a task, which is where callbacks run. Cancelling a task
that had ended counted as dropping its error, which the task still had.

**Fix.** The package no longer follows an error past its task (H35). `tg_refusal` and its three functions are gone from C.

**Tests.** The cases `thread-safe-callback`, `from-another-loop` and `read-once-cancelled` of `test_the_instance_goes_on_if_the_program_gets_the_error`, in
`bindings/tests/test_unread_tasks.py`. The second showed only by a race, which it does not force.

**Cost.** Most of H35 is open again.
