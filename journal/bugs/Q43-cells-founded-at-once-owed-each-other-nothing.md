# Cells that were founded at once owed each other nothing

Status: fixed

**How it showed.** Finding 14 of [the model of many cells](../many-cells-model.md). Two directories each founded a cell. A revocation reached one of them
and their common elder, which was then lost. `--new` told the two of each other with nothing passed on, and the other cell served the machine.

**Cause.** A cell that did not list another as its elder was taken to have come first.

**Fix.** It came first only if the other lists it. Otherwise their order is unknown, and an empty cell must first be given the revocations that it lacks.

**Test.** `of_two_cells_that_were_founded_at_once_neither_is_spared_the_others_revocation`.
