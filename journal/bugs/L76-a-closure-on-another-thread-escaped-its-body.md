# A closure that another thread ran escaped the body that called it

Status: fixed

Found by: a tester of the last fix of [J92](J92-a-body-commits-on-a-swallowed-outage.md). Release 0.3 has it too.

**How it showed.** In Python, a `withhold` body called `transact` on a connection that threads share, and another thread ran that closure. An outage then failed the body with neither
`in_doubt` nor `rolled_back`, so the program repeated the call and paid twice. Beside greenlet, such a closure also got past J92's refusal.

**Cause.** To save time, one thread ran every closure that was waiting. The VFS knows commits and refusals by their thread.

**Fix.** The shortcut is deleted. Threads still take turns on a shared connection, and share syncs, but each runs its own closure.

**Test.** `test_a_closure_that_waited_for_its_turn_counts_for_the_body_that_called_it`, in `bindings/tests/test_interruptions.py`, fails without the fix.

**Cost.** The shortcut [had raised 64 threads](../sqlite-connections.md#python) from about 3,000 to 4,800 closures a second. That was not timed again.
