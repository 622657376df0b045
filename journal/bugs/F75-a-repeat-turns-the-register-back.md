# An interrupted repeat of `order submit` turned the register back

Status: fixed

Found by: a tester of the fixes to orders

**How it showed.** An old `set-program` was submitted again and got no answer. The next order wrote the old program to the
register, so a manifest that cannot boot was signed.

**Cause.** The repeat left a note of an unanswered order, and settling a note records the order's effect.

**Fix.** No note is written if the signed review shows that the number is used, and the error no longer says that the order
may yet take effect.

**Tests.** `a_repeat_of_an_old_order_that_gets_no_answer_leaves_the_register_alone` in
`crates/cli/tests/cluster/middleman/verdicts.rs`.

**Cost.** None.
