# A floor's question said that no volume lacked a manifest, and the floor then stopped one

Status: fixed

Found by: a tester who ran a fleet of ten cells as a new user

**How it showed.** Another copy of the mesh directory had created a volume. `order program-floor` said that 0 of the cell's volumes had no
manifest that met the floor. `order signer-floor` did the same.

**Cause.** The count came from the local register, and was worded as a fact about the cell.

**Fix.** The cell lists its volumes, with its signature. A live one counts unless this directory has signed a manifest for it that meets the
floor, or it has booted at the floor. The question also says how many last booted below a program's floor, since a manifest that was signed
may not be in use. With `--out` or `--yes`, or while the cell is down, it says that the cell has not listed them.

**What failed.** Asking the cell with `--yes` too. The floor was then not yet pending when the first node was asked, against [A35](A35-a-revocation-is-not-kept-pending.md).

**Test.** `a_floors_question_counts_the_volumes_that_only_the_cell_knows`, in `crates/cli/tests/cluster/signing.rs`.

**Cost.** One pass over the cell's list for each such order.
