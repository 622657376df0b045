# An upgrade forgot a copy that 0.6 had listed

Status: fixed, and never released
Found by: a second reader of [one home for each member](../one-home.md)

**How it showed.** A waiting launch of 0.6 was given a copy, and its supervisor listed the old disk. Both were then upgraded, and the node did not refuse the copy.

**Cause.** Only a supervisor of 0.6 read that list.

**Fix.** A missing `.home` file does not pass beside a `left-directories` file. A list that 0.6 could keep only in an extended attribute, on a full disk, is still missed, as in [Z67](Z67-a-copy-of-a-log-of-0.6-resumes.md).

**Test.** `a_copy_that_0_6_knew_of_must_be_adopted_after_the_upgrade`, in `crates/cli/tests/cluster/upgrade/homes.rs`.
