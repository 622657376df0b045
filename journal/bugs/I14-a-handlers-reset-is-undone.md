# A handler's reset to `SIG_DFL` was undone

Status: fixed

Found by: a tester of the fixes of I08 to I11

**How it showed.** A handler set `SIG_DFL` while a body's handlers were being swapped, and later signals were dropped. Release 0.3
was right.

**Cause.** It ran just before the kernel's old action was put back.

**Fix.** The swap looks again afterwards, and sets anew what a handler has set. A handler that raises during the swap can still
leave wrappers in place until the next body. They call the program's handlers as usual.

**Test.** `test_a_handlers_reset_holds_while_a_body_swaps_handlers`, in `bindings/tests/sqlite/test_signals.py`.

**Cost.** One more `getsignal` for each swap.
