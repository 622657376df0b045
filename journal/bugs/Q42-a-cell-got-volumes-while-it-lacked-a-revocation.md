# A cell got volumes while it lacked a revocation

Status: fixed

**How it showed.** Finding 13 of [the model of many cells](../many-cells-model.md). A colleague revoked a machine before the only elder had the new cell
on record. The elder was lost before it passed that on. The colleague's directory was merged in, but `--new` created a volume in the new cell, which
served the machine.

**Cause.** Only `status` read `every-cell/floors`.

**Fix.** `--new` and a move refuse a cell that lacks one of those revocations, and name the order. They do not give it, since a file may be a mistake.
Registered volumes are still signed with no network.

**Limit.** If the colleague's directory is never merged, nothing that is left knows of the revocation. That is the threat model's cell that is lost for good.
[K30](K30-giving-up-a-cell-forgot-its-revocations.md) shows why no fix exists.

**Test.** `a_cell_gets_no_new_volume_while_it_lacks_a_revocation_that_was_for_every_cell` and `nor_does_one_move_there_from_a_cell_that_lacks_it_too`.
