# A new cell whose install was cut off served a revoked machine

Status: fixed
Found by: a tester of the operator's tools

**How it showed.** `cell install` was cut off, or could not reach the first cell. `revoke-machine` from an older directory exited 0.
The install was repeated with no warning, and the machine claimed and wrote a volume in the new cell.

**Cause.** The others' floors were read before the charter was written, and the others were told of the new cell at the very end.
A revocation in between saw no sign of that cell, and nothing looked again.

**Fix.** An install notes the cells that came before, in `elders.json`. Such a cell is told of the new one only after the new one
enforces all that its signed view shows, and with the order number of that view. So a revocation either is passed on, or finds the record
and fails. Nothing is left half done by a crash. `--new` tells cells through the same code, and creates no volume until all are told. A move
compares the floors itself. A cell that holds volumes by then gets only the revocations, since a floor would stop programs unasked.

**Rejected, on paper.** Reading the floors again at every install: a repeat would spread a revocation that was meant for one cell.
Guessing which cell is the new one from its having no volumes: an empty first cell would take the other's pending revocations. Activating
only once all are told: a cell that is down would block a founding.

**Tests.** `crates/cli/tests/cluster/recovery/copies/late_revocations.rs`.

**Cost.** One new file, which a merge takes with `--trust`. Whoever copies a cell's directory by hand must take it too. A revocation with `--cell` that is given before the introduction reaches the new cell too. If the new cell's nodes
are below a floor that rose meanwhile, no new name is signed until they are upgraded.
