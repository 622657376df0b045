# Signals disturbed `executemany` of an iterator

Status: fixed

Found by: a tester of the fixes of I01 to I05

**How it showed.** A handler's write was refused, though no write was unfinished. On a shared connection, a handler's exception
was replaced by a `RuntimeError` about a lock.

**Cause.** Bytecode ran between two rows while the connection was marked as writing. And a signal ended the wait to get the
connection's turn back.

**Fix.** Iterators that run no bytecode clear and set that mark. The turn is taken back by a wait that no signal ends.

**Tests.** `test_a_handlers_statement_and_the_call_around_it_do_not_disturb_each_other` and
`test_a_handlers_exception_comes_out_while_executemany_waits_for_its_turn`, in `bindings/tests/sqlite/test_signals.py`.

**Cost.** There a handler waits for the other thread's call to end.
