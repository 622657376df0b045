# A half-installed cell took volumes from a cell of 0.5

Status: fixed
Found by: the tester of the fixes for several cells

**How it showed.** W28 still showed with the new tools, while the old cell ran 0.5.

**Cause.** Only a cell at level 6 heeds the notes on a new cell, and the tools did not read them.

**Fix.** They do, before each move or plan.

**Test.** `holders_may_enrol_in_copies_of_their_own`, in `crates/cli/tests/cluster/recovery/copies/second_founding.rs`.

**Cost.** A cell that is added beside one of 0.4 gets no volume until all are upgraded and tagged.

**What the tester of the last fix tried.** The first scripts pass, and reading the changes showed no other way.
