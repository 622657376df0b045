# A move sent volumes into a closed cell, or to an identity that had been replaced

Status: fixed, but open for a cell that closes after the tool's check

Found by: a tester of the operator's tools

**How it showed.** `order move` to a closed cell exported the volume, which no order could bring back. Had that cell forbidden
recovery, it was lost. And a move that was signed before the new cell's recovery exited 0, and sent programs to the old identity.

**Cause.** With no floor to compare, the tool went on without the new cell's answer. It found that cell by its lineage alone.

**Fix.** Every move needs the identity that it names to be the directory's, and to answer a fresh challenge. A resend gives up
nothing, and is as it was. A cell that closes after the check still holds the move up until its recovery.

**Tests.** The first two in `crates/cli/tests/cluster/recovery/moves.rs`. Four tests in `cells.rs` made a move stick with addresses at
which nothing answered. Those addresses now answer the operator, and drop the volumes. Three more began a move into a frozen or inactive
cell with the tool, and now hand the old cell that order directly.

**Cost.** No move begins while the workstation cannot reach the new cell.

**What is open.** If the new cell closes just as a move begins, neither cell serves the volume until that cell is recovered.
`known_issue_a_volume_is_served_though_its_new_cell_closes_as_the_move_begins`, in `crates/mesh/tests/cell/moves.rs`, is expected to fail.
It also checks that the volume arrives whole after the recovery.

**Why the stop stays.** The old cell sees the same silence whether the batch never arrived, or arrived and the new cell then acked writes. In the second case, serving the volume again rolls it back, and forks it
once that cell is recovered. A round of asking first, as in a two-phase commit, only moves the moment: there is always a last message after which the old cell has let go. The tool's check is that round already.

**Nor can a third party decide.** The operator cannot ask a closed cell either. Its logs do say whether the batch arrived, but reading them safely takes every step of a recovery, which is the remedy already.
An arrival that acks nothing until the old cell confirms it has the same gap one message later. A lease would rest on clocks, which hosts control.
