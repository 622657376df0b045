# A queue's descriptor counted as seeing a refusal

Status: fixed

Found by: a tester of the fixes to the SDK, by reading.

**How it showed.** A C queue with a descriptor was freed with a refused write in it, and later calls succeeded.

**Cause.** To signal the descriptor, the queue polled its oldest call and kept the result, which the SDK took for delivered.

**Fix.** The queue asks whether the call has ended without taking its result.

**Test.** `test_a_queues_descriptor_does_not_count_as_seeing_a_refusal` in `bindings/tests/test_interruptions.py`.

**Cost.** One more reference count for each call on a queue.

**Since.** Python no longer abandons calls ([H35](H35-unread-tasks-hid-refused-writes.md)), so the test is now in C:
`test_no_queue_hides_a_refusal` in `bindings/tests/test_c.py`.
