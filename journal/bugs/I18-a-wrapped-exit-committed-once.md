# A wrapped `db.__exit__` committed only once

Status: fixed

Found by: a tester of the last fixes. It came with I05 and I12, and is in no release.

**How it showed.** `functools.partial(db.__exit__, None, None, None)`, or a copy, committed its first block and silently no later one. On Python 3.14
a class with `__exit__ = db.__exit__` rolled every block back.

**Cause.** The look-up gave a `partial`. Another one round it copies its contents, and so missed the reset of I12. From 3.14 it also binds as a method.

**Fix.** The look-up gives that object's `__call__`, which does neither, and still runs no bytecode.

**Test.** `test_a_wrapped_exit_commits_each_time` in `bindings/tests/sqlite/test_signals.py`. Its last case can fail only on 3.14.

**Cost.** None.
