# SQL updates used up the room for deletions

Status: fixed

Found by: the tester of full disks

**How it showed.** After 17 acked updates, no row could be deleted.

**Cause.** About half of all updates leave one more zero.

**Fix.** As for [X260](X260-a-narrow-rows-deletion-was-refused.md).

**Test.** `so_does_one_that_updates_have_filled_and_whose_rows_are_narrow`, in `crates/cli/tests/cluster/full_disks.rs`.

**Cost.** None.

**What its tester tried.** The first script, and deletions beside other statements, which showed X331.
