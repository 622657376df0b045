# After a give-up was published, `events` and `volume list` exited 2 on the machines

Status: fixed

Found by: the third tester of the operator's tools, in passing. It is in release 0.5.

**How it showed.** The runbook copies with `rsync -r`, which leaves the cell's charter there.

**Cause.** A charter that the config lacks counted as a forgotten cell, even beside its `gone-` file.

**Fix.** That file settles it.

**Test.** `a_machine_may_keep_the_charter_of_a_given_up_cell`.

**Cost.** None.

**What its tester tried.** After a published give-up, `events`, `volume list`, `status --wait` and `config check` pass on a machine.
