# An old cordon's note lifted a later limit

Status: fixed
Found by: the tester of the fixes for several cells

**How it showed.** After 256 further orders and a colleague's cordon, `cell uncordon` restored the limit from before an earlier one.

**Cause.** The note was believed though the cell's list of orders no longer reached back to it.

**Fix.** It is believed only if the list does.

**Test.** `the_end_of_a_cordon_lifts_no_limit`, in `crates/cli/tests/cluster/placement/late_changes.rs`.

**Cost.** After a drain of more than 255 orders, `uncordon` needs `--limit`.

**What the tester of the last fix tried.** The first script passes. A cell that was cordoned and then recovered got its old limit back.
