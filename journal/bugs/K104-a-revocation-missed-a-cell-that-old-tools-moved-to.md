# A revocation missed a cell to which old tools had moved a volume

Status: fixed for a cell that this release installs; three other ways are stated limits
Found by: the model of many cells, and then the tester of the operator's tools

**How it showed.** A third cell was installed while the second was down. Release 0.4's tools moved a volume there, the first cell was lost, and an older directory revoked the machine with exit 0.

**Cause.** Only the tools checked that every cell knows of a move's destination.

**Fix.** `cell install` tells a cell that the other is new before it gives the record of it, and tells it again once that has its tag. Between the two, a cell at level 6 refuses to send it a volume. See `crates/protocol/src/newcomers.rs`.

**Test.** `a_cell_itself_sends_nothing_to_one_whose_install_has_not_finished`, in `crates/cli/tests/cluster/recovery/copies/lost_elders.rs`. The model's `so_it_does_whichever_tools_give_the_moves` passes, and breaks if the record may come before the note.

**Cost.** Two more orders in each cell for each new one, and 91 bytes of its room for floors, beside the record's 88.

**Rejected, on paper.** A refusal by the new cell leaves the volume out of service. A new kind of move order would shut out 0.5's tools, and a destination at level 5.

**Open.** Each has its counterexample in `limits_that_remain`, in `lab/models/tests/cells/revoking/mod.rs`.

| Way | Why it stays |
|---|---|
| Earlier tools also gave the unfinished install | They write no note. A cell could take every record for one, but then no cell that 0.5's tools finish installing would get a volume. That was not built. |
| A recovery from old logs, planned in a directory that never heard of the revocation | The logs and the directory are just as if there had been none. Another cell's revocation may have been meant for it alone, or be its invention, so `order reconcile` only shows it. |
| The only tagged cell that the directory knows lies | It needs a compromised node, and the directory has nobody else to ask. |

**What its tester tried.** The first script passes.
