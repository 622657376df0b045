# Submitting an unanswered order again turned the register back

Status: fixed
Found by: a tester of the second fixes to orders

**How it showed.** Two `set-program` orders lost their receipts, and the first was submitted again. The register then named the
first program, so the true one was refused a manifest.

**Cause.** The command settled the later order's note, and recorded its own order after that.

**Fix.** If its number is used, all notes are settled first, in the order of their numbers.

**Test.** `a_repeat_of_an_unanswered_order_does_not_undo_a_later_unanswered_one` in `crates/cli/tests/cluster/middleman/verdicts.rs`.

**Cost.** None.
