# The advice on `old_log` waited for a margin that never came

Status: fixed
Found by: a tester of the fixes

**How it showed.** One voter of three, with no spare, reported `old_log`. It said to restart the node once the cell could take a failure, which it never could.

**Cause.** That node is the failure. The manual said the same of a disk that stays `hung`.

**Fix.** The message and the manual say to restart it once the other voters are healthy.

**Test.** `the_advice_on_an_old_log_needs_no_margin_that_the_fault_itself_has_taken` in `crates/cli/tests/cluster/recovery/disks.rs`, which checks only the words.

**Cost.** None.
