# A copy of a log of 0.6 resumes

Status: [a documented limit](../../docs/understand/limits.md#a-nodes-disk-is-copied-before-its-upgrade). It ends for each member once a later release has written its log at level 7.

Found by: a second reader of [one home for each member](../one-home.md)

**How it showed.** Two nodes of 0.6 parked, one's directory was copied, and the new release was started on the copy. It acked a deletion, which a plain recovery from the old directory lost, as in [Z1](Z1-parked-nodes-resumed-on-copies.md).

**Cause.** Release 0.6 stored nothing that tells its directory from a copy.

**Why it is not fixed.** Refusing every such log would close each cell that is upgraded while a majority is parked. The upgrade steps say to copy no parked node's disk until every node has restarted.

**Tests.** `limit_a_copy_of_a_log_of_0_6_resumes_and_a_recovery_from_the_original_loses_writes` and `a_copy_that_is_made_after_the_upgrade_must_be_adopted_and_loses_nothing`, in `crates/cli/tests/cluster/upgrade/homes.rs`.
