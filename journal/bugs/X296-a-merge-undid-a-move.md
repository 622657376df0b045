# A merge of an older copy undid a move in the register

Status: fixed
Found by: the tester of the fixes to cells

**How it showed.** In a mesh with no tags, a trusted merge put a volume back in its earlier cell. It came with an attempt at L26's rest, and is in no release.

**Cause.** Earlier releases note no time for a move there, so any move with a time passed for the later one.

**Fix.** That attempt was undone.

**Test.** `with_no_tags_a_merge_takes_a_later_move_and_undoes_none_of_an_earlier_release`.
