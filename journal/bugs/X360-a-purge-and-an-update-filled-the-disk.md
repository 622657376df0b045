# Updates beside a `DELETE` of no row used up the room for deletions

Status: fixed

Found by: the tester of joiners. The fix of X331 caused it.

**How it showed.** 54 were acked, and then nothing could be deleted.

**Cause.** Any `DELETE` marked its transaction.

**Fix.** That fix was undone.

**Test.** `known_issue_a_deletion_beside_an_update_is_refused` shows that such a transaction is refused.

**Cost.** X331 is open.

**What its tester tried.** The first script, which passes.
