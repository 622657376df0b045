# `rollout` exited 0, and passed over a cell

Status: fixed
Found by: a tester of the operator's tools

**How it showed.** The mesh directory was from before the second cell, which stayed on the old release.

**Cause.** As in X44, it went by the directory's cells alone.

**Fix.** Without `--among`, it stops before any hook if a cell has signed that it knows of another.

**Test.** The end of `all_cells_are_not_called_recovered_from_a_directory_that_lacks_one`, in `crates/cli/tests/cluster/recovery/bundles.rs`.

**Cost.** None.
