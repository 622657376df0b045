# After a merge without `--trust`, a finished install missed a revocation

Status: fixed
Found by: a tester of the fixes

**How it showed.** An install was cut off. A colleague revoked a machine, merged a host's copy, and finished the install. The new cell served that machine.

**Cause.** Such a merge leaves `elders.json` out, and a cell without one was taken to owe nothing.

**Fix.** If neither cell's file says which came first, no cell is told of an empty one that lacks one of its revocations. The error names the orders to give,
and `--new` creates nothing meanwhile. The record takes the number after the view that was compared.

**Rejected, on paper.** Taking the file from a host's copy: the host can leave it out. Passing the revocations on unasked: see K01.

**Test.** `a_directory_that_does_not_know_the_elder_introduces_no_empty_cell_that_lacks_a_revocation` in `crates/cli/tests/cluster/recovery/copies/late_revocations.rs`.

**Cost.** In a mesh of an earlier release, an empty cell must take the others' revocations before `--new` works. One that holds volumes is not compared, and nor are floors.
