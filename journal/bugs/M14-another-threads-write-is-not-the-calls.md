# A failed body is not in doubt for a write that it had another thread make

Status: fixed

Found by: a tester of the clients. Release 0.3 has the same cause.

**How it shows.** A `withhold` body wrote through Django's `acreate`, or an `aio` put on another thread's loop, and waited for that. An outage then failed the body's confirmation.
The error was neither `in_doubt` nor `rolled_back`, so the manual says to repeat the call, which wrote twice.

**Cause.** A call is known by its thread. The other thread's write was a call of its own, which succeeded and told the body so.

**Not built.** Nothing shows for whom another thread works. So the only sound rule puts a failed call in doubt if any thread has written to the volume meanwhile. A server with many
threads could then hardly ever repeat a failed call, which the manual promises that it can. No attempt was made. The manual now says that such a write does not count.

**Test.** `test_known_issue_a_call_is_in_doubt_if_another_thread_has_written_for_it`, in `bindings/tests/sqlite/test_bystanders.py`, is expected to fail.

**Closed by [the new driver](../python-sql-driver.md).** Once a closure's body has started, every failure of the volume is `in_doubt`, whoever wrote.
`withhold` is gone. The cost is that a closure which only read is in doubt too. `test_a_closure_is_in_doubt_if_another_thread_has_written_for_it`, in
`bindings/tests/sqlite/test_gate.py`, replaces the expected failure.
