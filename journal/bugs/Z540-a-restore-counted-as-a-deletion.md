# A `restore` after a rolled-back `DELETE` counted as a deletion

Status: fixed
Found by: a tester of the operator's tools

**How it showed.** It took the room that is kept for deletions, and left the volume full.

**Cause.** Only a statement set the transaction's purpose, so a call without SQL inherited the last one's.

**Fix.** `restore` and `write_blob` say that they are no deletions.

**Test.** `a_restore_is_no_deletion_though_one_was_rolled_back_before_it`

**Cost.** None.

**What its tester tried.** Its script passes. Nothing else was tried.
