# A revocation missed a cell to which old tools had moved a volume

Status: fixed for a cell that this release installs, and for a recovery while another cell answers; the other ways are stated limits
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
| A recovery from old logs, planned in a directory that never heard of the revocation | The logs and the directory are just as if there had been none. It stays only if no other cell that has the revocation answers; see below. |
| The only tagged cell that the directory knows lies | It needs a compromised node, and the directory has nobody else to ask. |

**What its tester tried.** The first script passes.

## A recovery asks the other cells

From 0.8, each new plan asks every other cell for a signed review. It exits 2 if one enforces a revocation or a floor that the plan lacks, and that the directory has [no note of giving](Z611-a-plan-passed-over-a-recovered-cells-revocation.md) to another cell.
A directory that gave it knows whether it was for all cells. The error lists the orders, which are pending for the plan once they are given.

| Other way | Why not |
|---|---|
| Put those orders in the plan unasked | One compromised cell could revoke every machine of another, for good. |
| Stop with no way on | It could keep another cell closed. So `--other-cells-differ` goes on. |
| Only warn the signers | A warning among their other assumptions is no safe default. |
| Wait for every cell | After a power cut they are all closed, and each would wait for the rest. |

**Cost.** One status and one review of each other cell for a plan, and up to 10 s if most seats of one are dark. A floor that another workstation gave to one cell alone needs a merge or the flag.

**Tests.** `a_plan_stops_for_a_revocation_that_only_another_cell_still_has` and the next, in `crates/cli/tests/cluster/recovery/copies/late_revocations.rs`.

**What the tester of its fix in 0.8 tried.** The plan stops for a revocation that a serving cell has. It does not if that cell has been recovered, from the same directory or since the directory was copied (Z611).
