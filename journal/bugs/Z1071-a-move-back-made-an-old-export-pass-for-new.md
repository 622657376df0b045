# A move back made an old export pass for a new one

Status: open for a volume that moved below level 8, and for an unmerged mesh directory. The rest is fixed.
Found by: a tester of the core, who read where moves and recoveries meet

**How it showed.** It is [Z594](Z594-hosts-that-missed-a-drain-vouch-for-the-old-state.md) in a second cell. After that cell's recovery the volume was moved back, and two zones' hosts returned with old exports. The old manifest booted, and a deleted key was back. Release 0.7 has it too.

**Cause.** A store took its export for new until it met a successor that the export lacked. The volume's present cell had never been recovered.

**Fix.** The export must be as new as every recovery that the record can have been through, and the cell that has the record knows the latest. Its highest generation rises with each arrival, and each recovery takes one above all in the mesh.
A cell now states that number beside its revocations, and a host's briefing has the highest in its export. A store that finds a moved record with no owner calls its export old for that volume, until the cell has stated, after that reading, a number that the export reaches.

| Weighed and not built | Why not |
|---|---|
| No export counts as new for a volume that has ever moved | After any recovery, every such volume would need every store of three zones. |
| A record that leaves with no owner carries the generation in its moves | A recovered cell that moves a volume a second time would then outnumber the live record in the other cell. |
| The boot compares the store's number with the head | The head shows that generation only after the claim. |
| The store meets every listed cell | Its export may be older than the recovered cell itself. |

**Test.** `a_volume_that_comes_with_no_owner_is_suspect_until_the_export_is_as_new_as_its_cell_knows`, and in the simulator
`two_zones_vouch_for_a_volume_that_may_have_left_a_later_recovery_only_once_that_is_ruled_out`.

**Cost.** Up to three bytes in the answer about revocations. It matters only to a moved volume with no owner, while a store of its group is away. Its boot may then wait about a second more.
It waits for that store if the cell is below level 8, or if the most recently recovered cell has been given up since. That is [Z1151](Z1151-a-moved-volume-needs-three-zones-below-level-8.md).

**What remains.** Two routes to the same loss are open. Both were found by reading, and no fix has been tried.

- A volume that left a recovered cell before its new cell reached level 8 raised no number there. Once that cell is at level 8, it states one that an old export reaches. No test shows this yet.
- A mesh directory that has not merged another cell's recovery uses that generation again. `known_issue_an_unmerged_directory_uses_no_generation_again` shows the reuse.

A third route, through a given-up cell, was [Z1152](Z1152-a-given-up-cells-generation-was-used-again.md).

**What its tester tried.** The first script is refused with the emptied cell stopped and with it newly added, and a moved volume boots after a lossless recovery with a zone away, also after a move back and as a program of 0.7; hosts of 0.7 boot it with all three zones. A given-up cell's generation is used again, which brings the bug back (Z1152), and beside nodes of 0.7 any volume that has moved needs all three zones (Z1151).
