# A cancelled transaction was refused unseen

Status: fixed

Found by: a tester of the second fixes to the SDK.

**How it showed.** An `aio.transact` whose `tx.put` was over the limit on a value timed out while the nodes were paused. Later
calls succeeded, the key was absent, and nobody was told.

**Cause.** A body in C or Python fails by returning false, which drops its writes and ends the call with success. That also
dropped the note that a write had been refused.

**Fix.** A transaction that drops its writes after a refusal counts as a refused write, as one in Rust does. Its result is unchanged.

**Test.** `test_no_call_succeeds_after_a_refused_transaction_was_cancelled` in `bindings/tests/test_interruptions.py`.

**Cost.** Cancelling such a call, or freeing a C queue that holds it, ends the instance.

**Since.** In `asyncio` the method itself raises a refusal, so none is left to cancel. [H35](H35-unread-tasks-hid-refused-writes.md) names the
tests that replaced those in Python.
