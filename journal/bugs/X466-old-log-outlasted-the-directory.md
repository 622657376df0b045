# A node stayed in `old_log` after the old directory was deleted

Status: fixed
Found by: the tester of the fixes to nodes

**How it showed.** Only a restart ended it. X343's fix caused it.

**Cause.** A path cannot tell a deletion from a rename.

**Fix.** The supervisor watches the directory with inotify, which reports a deletion and keeps no disk busy.

**Test.** `a_deleted_directory_has_no_log_but_a_replaced_one_is_out_of_reach`, in `crates/supervisor/src/lender.rs`.

**Cost.** None.

**Since 0.7.** The lists of left directories are gone, and so are the tests named above. [A parked member resumes only in its own directory](../one-home.md), which `crates/cli/tests/cluster/parking/copies.rs` tests.
