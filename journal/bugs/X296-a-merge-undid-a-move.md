# A merge of an older copy undid a move in the register

Status: fixed
Found by: the tester of the fixes to cells

**How it showed.** In a mesh with no tags, a trusted merge put a volume back in its earlier cell. It came with an attempt at L26's rest, and is in no release.

**Cause.** Earlier releases note no time for a move there, so any move with a time passed for the later one.

**Fix.** That attempt was undone.

**Test.** `known_issue_an_untagged_offline_directory_learns_of_a_second_move` again shows that such a merge takes no move.
