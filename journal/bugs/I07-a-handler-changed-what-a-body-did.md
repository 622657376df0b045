# A signal's handler changed what `withhold` and `transact` did

Status: fixed

Found by: a tester of the fixes of I01 to I05

**How it showed.** With any handler set, as under `asyncio.run`, a body that caught SQLite's errors charged twice in an outage,
or said that it had not charged. A closure's error hid a lasting change. A plain connection refused `ROLLBACK` for good after an
interrupt. The fix of I02 brought all three.

**Cause.** Such a program took a second path, which withheld nothing and confirmed nothing at its end.

**Fix.** That path is deleted. While the main thread is in a body, each handler is wrapped, and the wrapper pauses the
withholding with the new `tg_sqlite_pause_withholding`. So a handler's statements wait for the mesh, on any class of connection,
and the body's do not. The kernel's `sigaction` is copied and put back at each swap, since Python would reset its flags.

**Tests.** `test_a_handler_changes_nothing_of_what_a_body_does_in_an_outage`,
`test_with_a_handler_a_plain_connection_goes_on_after_an_interrupt`, `test_code_that_cuts_into_a_body_waits_for_the_mesh` and
`test_a_body_leaves_a_handlers_flags_as_they_were`, in `bindings/tests/sqlite/test_signals.py`.

**Cost.** Six system calls for each handler, in each call on the main thread. Bodies there have their speed back. Inside a body,
`signal.getsignal` gives the wrapper.

**Limits.** A handler that the body itself sets is part of that body, as before. J01 fixed that, and ended the swapping and its cost.
