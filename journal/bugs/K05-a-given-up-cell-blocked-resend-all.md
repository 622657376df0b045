# `order resend-all` failed while a move to a given-up cell was open

Status: fixed
Found by: a tester of the operator's tools, by reading

**How it showed.** It exited 2 for want of that cell's charter, and sent no other stuck move again. Such a move never ends.

**Cause.** It drafted an order for every destination before it gave any.

**Fix.** It passes over a cell that has been given up, with a warning. A cell that the directory merely lacks is still an error.

**Test.** `a_move_to_a_cell_that_was_given_up_keeps_no_other_from_being_sent_again` in `crates/cli/tests/cluster/cells.rs`.

**Cost.** None.
