# A handler's reset to `SIG_DFL` was undone

Status: fixed

Found by: a tester of the fixes of I08 to I11

**How it showed.** A handler set `SIG_DFL` while a body's handlers were being swapped, and later signals were dropped. Release 0.3
was right.

**Cause.** It ran just before the kernel's old action was put back.

**Fix.** The swap looks again afterwards, and sets anew what a handler has set. A handler that raised during the swap could
still leave wrappers in sight. Since J01 there is only one swap, at the import, and no wrapper shows.

**Test.** `test_a_handlers_reset_holds_while_it_is_being_wrapped`, in `bindings/tests/sqlite/test_signals.py`.

**Cost.** One more `getsignal` for each swap.
