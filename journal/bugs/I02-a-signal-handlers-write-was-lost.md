# A signal handler's write succeeded, and was lost

Status: fixed

Found by: a tester of the clients

**How it showed.** A handler for SIGTERM inserted a row and exited. The row was gone if the main loop was in a write with
`RETURNING`, or in `executemany` of a list.

**Cause.** The handler ran inside the package's hidden transaction, or its hidden `withhold`. By reading, two more of the kind:
a handler inside a function of the program's that a write outside `BEGIN` calls, and one inside `withhold` or `transact`.

**Fix.**

- `executemany` withholds nothing.
- No bytecode of ours runs in the hidden transaction (I01). A call from the program's own code there is refused.
- Inside any other write outside `BEGIN`, the connection takes only queries.
- `withhold` and `transact` pause their withholding for a handler. At first they confirmed each statement instead, which
  brought I07.

A handler that uses a connection whose transaction the program has asked for is part of that, as on a plain file.
A handler's query inside a function of a write without `RETURNING` sees what the function's own would. For a handler that a body sets, see J01.

**Tests.** `test_a_signal_at_any_bytecode_loses_nothing`, in `bindings/tests/sqlite/test_signals.py`, which runs a handler
that writes and reads before each bytecode.

**Cost.** `executemany` makes a round trip for each row, unless it is in a closure or in `withhold`: about 350 µs
against 5 µs, on a loaded machine.
A function, converter or row factory can no longer write
to its connection during a write outside `BEGIN`, or query it during one with `RETURNING`.

**Not built.** Looking for a handler's frame on the stack, which a handler can defeat by dropping its arguments.
