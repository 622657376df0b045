# `order resend --delivered` forked a volume that had moved on

Status: fixed
Found by: a developer, from a lead of a tester of the operator's tools

**How it showed.** A volume moved from A to B, and on to C. B was recovered from old logs, which had neither move. A restore from A to B exited 0.
The volume was then live in C, and in B as it had been at its first move.

**Cause.** The tool asked only A, which knows nothing of later moves.

**Fix.** Every other cell is asked too. The order is not sent if one has the volume with a higher move number, has sent it on with one, or has retired it.
Nor is it sent if A knows of a cell that the directory lacks.

**Test.** `a_restore_is_refused_for_a_volume_that_has_gone_on_to_a_third_cell`, in `crates/cli/tests/cluster/cells.rs`. The refusal does not depend on
B's state, so the test leaves the recovery out. The whole sequence was run once before the fix and once after.

**Cost.** With three cells or more, the others must answer, with one inspection for each volume. A list is refused if any volume in it has moved on.

## Cells that were given up

Release 0.5 passed over these. A retired cell's saved redirects and tombstones now count as its answer. A lost cell has none, so the restore is refused unless the operator adds
`--never-in-lost-cells`. Even then it is refused if the register has the volume there. The test is `no_restore_passes_over_a_cell_that_was_given_up`, in `crates/cli/tests/cluster/placement/giving_up.rs`.

**What its tester tried.** Only read. Nothing was seen beyond the limits that are listed.
