# Updates beside a `DELETE` of no row used up the room for deletions

Status: fixed

Found by: the tester of joiners. The fix of X331 caused it.

**How it showed.** 54 were acked, and then nothing could be deleted.

**Cause.** Any `DELETE` marked its transaction.

**Fix.** That fix was undone.

**Test.** `a_transaction_that_adds_more_than_it_deletes_does_not_get_that_room`, in `crates/cli/tests/cluster/full_disks.rs`.

**Cost.** None. X331 has another fix.

**What its tester tried.** The first script, which passes.
