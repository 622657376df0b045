# At level 2, the move of a crossed tombstone stays open

Status: fixed

Found by: seed 40483677 of the simulator, at a8361b0. It is in releases 0.2 and 0.3.

**How it shows.** "A move never finished", in one seed of about 500,000. A volume was destroyed in a cell that did not have it, and that tombstone was moved to the cell
that did. Before the receipt came, the live volume moved the other way. Each repeat of the tombstone was then refused as a used order, so its move stayed open.

**Cause.** That is release 0.2's rule, which level 3 replaced. The upgrade in that seed never finished, so both cells stayed at level 2.

**Why it is open.** The answer comes from the replicated state, and a level 2 cell may have members of 0.2, which must all sign the same. The same offer is signed for at level 3.
The simulator's check is right, so it was not changed, and such a seed still fails.

**Tests.** `known_issue_at_level_2_the_move_of_an_overtaken_tombstone_stays_open`, in `crates/mesh/tests/cell/levels.rs`, is expected to fail.

**Since 0.5.** [No node or tool runs with a cell below level 4](../oldest-release.md), so the open part and its test are gone. It is a hazard of the upgrade to 0.4.
