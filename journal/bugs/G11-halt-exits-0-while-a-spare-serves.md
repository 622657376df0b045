# `recover halt` exited 0 while the cell served on through a spare

Status: fixed
Found by: a tester of the second fixes to orders

**How it showed.** The halt reached one voter at once and another 6 s later. A spare took over in between, and with the third
voter it went on acking writes.

**Cause.** The fix of F63 counted halts against the voters of an earlier review.

**Fix.** That fix is undone.

**Test.** `a_halt_is_not_called_done_while_silent_spares_could_be_a_majority` in `crates/cli/tests/cluster/recovery/halts.rs`,
which was F63's test with the opposite expectation.

**Cost.** With two silent spares the operator must see for itself that they are dead.
