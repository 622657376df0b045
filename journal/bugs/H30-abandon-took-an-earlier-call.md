# After a wait, `tg_queue_abandon` took an earlier call

Status: fixed

Found by: a tester of the fixes to the SDK, by reading. It came from the fix of F91, and was never released.

**How it showed.** A take gave a refused write, and the program saw it. It used that context again, had the new call from
`tg_queue_wait`, and abandoned it. The instance ended. And a refused write that a wait had given could not be abandoned.

**Cause.** Only a take replaced the list of calls that may still be abandoned, and that list had only failures.

**Fix.** Each take or wait replaces it with all the calls that it gives.

**Test.** `test_a_call_that_a_wait_gave_can_be_abandoned_and_is_not_taken_for_an_earlier_one` in
`bindings/tests/test_interruptions.py`.

**Cost.** None that we know of.

**Since.** Python no longer abandons calls ([H35](H35-unread-tasks-hid-refused-writes.md)), so the test is now in C:
`test_no_queue_hides_a_refusal` in `bindings/tests/test_c.py`.
