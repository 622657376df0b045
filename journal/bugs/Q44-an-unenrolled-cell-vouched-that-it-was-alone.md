# An unenrolled cell vouched that it was alone

Status: fixed

**How it showed.** Finding 15 of [the model of many cells](../many-cells-model.md). A directory's only remaining cell was a founding that no holder had
enrolled with. A revocation there exited 0, and a cell that another directory had founded went on serving the machine.

**Cause.** Only its enrolment makes later foundings learn of a cell, and tell it of themselves.

**Fix.** In a directory that has had several cells, a revocation for every cell succeeds only if one of those that took it is enrolled. The order is still
carried out.

**Test.** `a_revocation_does_not_succeed_on_the_word_of_a_cell_that_nobody_has_enrolled`.
