# Python's second `close` succeeded though the first had failed

Status: fixed

Found by: a tester of the clients. It is in release 0.3.

**How it showed.** In an outage, `close` raised `Unavailable` with a write in flight. A second `close` succeeded at once, and the
next boot lacked the write.

**Cause.** `close` did nothing once any `close` or `destroy` had begun.

**Fix.** The first failure is kept, and each later `close` raises it, marked as fatal. Another thread's `close` waits for the first.

**Test.** `test_a_second_close_does_not_succeed_where_the_first_failed` in `bindings/tests/test_interruptions.py`.

**Cost.** A `with` block that has caught the failure of its own `close` or `destroy` gets it again at its end.
