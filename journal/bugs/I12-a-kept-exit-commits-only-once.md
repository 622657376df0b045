# A kept `db.__exit__` committed only its first block

Status: fixed

Found by: a tester of the fixes of I08 to I11

**How it showed.** A wrapper saved `db.__exit__` and used it for three blocks. None failed, and the next boot had only the first.
Release 0.3 was right.

**Cause.** The call fed a generator that was good for one use.

**Fix.** As it is first used, the call turns into one that looks `__exit__` up afresh. A generator that loops would not do: a
failed commit ends it, and two threads cannot share it.

**Test.** `test_a_kept_exit_ends_every_block`, in `bindings/tests/sqlite/test_signals.py`.

**Cost.** From its second use, a signal's handler can raise on the way into a kept `__exit__` and leave the transaction open, as
it can in the wrapper's own method.
