# A signal handler's closure on a shared connection hung every thread

Status: fixed

Found by: a tester of the fix of [L76](L76-a-closure-on-another-thread-escaped-its-body.md). Release 0.3 has it too.

**How it showed.** In Python, a timer's handler called `transact` on a connection that workers used too. After a few thousand signals every thread hung.

**Cause.** One lock guarded the queues of all connections. The handler cut in while its thread held that lock, and waited for a turn that nobody could pass on.

**Fix.** Each connection's queue has its own lock. A handler's closure on the connection that it interrupts was refused already.

**Test.** `test_a_handler_may_wait_for_its_turn_at_any_line_of_another_closures`, in `bindings/tests/test_interruptions.py`, hangs without the fix.

**Cost.** One lock is kept for each address that a connection has had.
