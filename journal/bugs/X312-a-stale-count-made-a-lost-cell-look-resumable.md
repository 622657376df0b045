# A survivor that had missed `order voters 5` made a lost cell look resumable

Status: fixed

Found by: the second tester of the new rules in `recover`. It was the rest of X230.

**How it showed.** Two of five voters were left, and `recover` called them a majority.

**Cause.** The least count of any node was taken.

**Fix.** A view that is older than every waiting node's rules is left out.

**Test.** `nor_does_one_that_has_missed_the_growth_of_its_cell`, in `crates/cli/tests/cluster/parking/recoveries.rs`.

**Cost.** None.
