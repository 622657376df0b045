# A new directory at the left path passed for the old log's deletion

Status: fixed
Found by: the tester of the fixes to nodes

**How it showed.** After `mv old old.bak; mkdir old`, a node in `old_log` acked. X343's fix caused it.

**Cause.** The supervisor went by path and mount.

**Fix.** It lends only the very directory that it let go.

**Test.** `a_deleted_directory_has_no_log_but_a_replaced_one_is_out_of_reach`, in `crates/supervisor/src/lender.rs`.

**Cost.** None.

**Since 0.7.** The lists of left directories are gone, and so are the tests named above. [A parked member resumes only in its own directory](../one-home.md), which `crates/cli/tests/cluster/parking/copies.rs` tests.
