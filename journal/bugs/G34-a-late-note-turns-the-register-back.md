# The register went back if settling an unanswered order failed once

Status: fixed
Found by: a tester of the second fixes to the SDK and to orders

**How it showed.** One `set-program` lost its receipt, and a second succeeded while the cell's list of orders could not be read.
Any later order then settled the first one's note, and wrote the old program over the new.

**Cause.** A failure to settle was only reported, and the register does not know an order's number.

**Fix.** While an earlier note could undo it, an order keeps a note too, so that both are settled in order. A
repeat stops with exit 3 if it cannot settle first. A number in each entry was not built, since numbers are each cell's own.

**Test.** `a_note_that_is_settled_late_does_not_undo_a_later_order` in `crates/cli/tests/cluster/middleman/verdicts.rs`.

**Cost.** Until then `status` lists that order as having no receipt.
