# A node whose disk hung as it joined counted as a spare

Status: fixed
Found by: the tester of the fixes for slow and full disks

**How it showed.** `status` counted on it after a zone's loss.

**Cause.** Since X390's fix it is not evicted, and every learner on a free seat was called a spare.

**Fix.** It is `joining` while it waits for its first sync.

**Test.** `a_node_is_no_spare_until_its_log_has_begun`, in `lab/sim/src/tests/bad_disks.rs`.

**Cost.** None.
