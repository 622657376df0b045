# Below level 8, a moved volume needs three zones after a recovery

Status: open
Found by: a tester of the fix of [Z1071](Z1071-a-move-back-made-an-old-export-pass-for-new.md), which caused it

**How it showed.** Hosts had this release, and nodes 0.7. A volume moved, and was written in its new cell. That cell was recovered with no loss, and one zone stayed away.
The other two had the new export, but boots ended `unavailable` until the third was back. Release 0.7 boots. Nothing is lost.

**Cause.** A store suspects each moved record that has no owner when it first reads it, and a recovery clears the owner. A cell below level 8 never states the generation that would end the suspicion.
By reading, the same holds for a fenced record after a store's restart, and at level 8 once the most recently recovered cell has been given up.

**Rejected, on paper.** Trusting an export that lists the answering cell's own successor. The volume may have arrived after that recovery, from a later one, and a cell of 0.7 cannot say which. That would bring Z1071's loss back.
Undoing Z1071's fix would too.

**Test.** `known_issue_a_new_export_does_for_a_moved_volume_below_level_8`.
