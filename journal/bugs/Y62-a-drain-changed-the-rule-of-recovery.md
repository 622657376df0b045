# A drain moved volumes into a cell that forbids recovery

Status: fixed
Found by: a lead of the tester of the operator's tools

**How it showed.** `cell drain` chose a cell that was defined with `--forbid-recovery`, and said nothing. A power cut there would lose those volumes. In the other direction, they would lose that protection.

**Cause.** A plan compared only floors and room.

**Fix.** A drain, a retirement and a rebalance keep to cells with the same rule of recovery, unless `--to` or `--among` names them.

**Test.** `no_plan_changes_a_volumes_rule_of_recovery_unless_the_cell_is_named`, in `crates/cli/tests/cluster/recovery/copies/lost_elders.rs`.

**Cost.** A mesh with mixed rules needs those flags.

**What the tester of that work tried, before any later mending.** A drain, a rebalance and a retirement kept out of a cell that forbids recovery, and `--to` overrode that. `volume name` still chooses such a cell for new volumes, and says nothing.
