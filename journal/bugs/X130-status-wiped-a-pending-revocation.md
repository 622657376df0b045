# `status` wiped a pending revocation from a new copy of `floors` in an older mesh directory

Status: fixed

Found by: the second tester of the fixes to boots and services. The fix of X104 caused it, and no release has it.

**How it showed.** `proof check` refused a proof, and after `config check` it took the same one.

**Cause.** The copy was replaced with what the cell's older folder held.

**Fix.** A directory notes what it has put into the copy, in `cells/CELL/copied-floors.json`, and takes out nothing else.

**Test.** `the_folder_that_clients_get_has_a_revocation_that_is_only_pending` in `crates/cli/tests/cluster/https/attesting.rs`.

**Cost.** One more file for each cell.

**What failed.** A copy that only rises. A mistaken order is undone by deleting its files, and clients must then lose it too.

**What its tester tried.** Its script, which passes.
