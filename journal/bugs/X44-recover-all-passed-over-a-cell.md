# `recover --all` exited 0, and passed over a closed cell

Status: fixed
Found by: a tester of recovery

**How it showed.** The mesh directory was from before the second cell, which had lost power. The command showed the first as serving, and exited 0.

**Cause.** It went by the directory's cells alone.

**Fix.** Before it exits 0, each cell must sign that it knows of no other, as for the lists.

**Test.** `all_cells_are_not_called_recovered_from_a_directory_that_lacks_one`, in `crates/cli/tests/cluster/recovery/bundles.rs`.

**Cost.** One review from each cell.
