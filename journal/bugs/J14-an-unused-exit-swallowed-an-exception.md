# An unused `__exit__` swallowed a signal handler's exception

Status: fixed

Found by: a tester of the fixes of I09, I16, I19 and J05 to J08

**How it showed.** Once, on Python 3.14, a handler's exception was only printed. It is in no release.

**Cause.** The collector closes the generator of a `with db:` that never began. That made a call, after which Python runs a pending handler.

**Fix.** The generator does the same work through an iterator, after which Python runs none.

**Test.** `test_a_block_that_never_began_swallows_no_handlers_exception`, in `bindings/tests/sqlite/test_signals.py`.

**Cost.** None.
