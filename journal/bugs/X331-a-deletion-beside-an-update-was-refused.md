# On a nearly full disk, a `DELETE` beside an `UPDATE` or a pragma was refused

Status: open. Its fix was undone.

Found by: the second tester of volumes. The fix of X260 caused it.

**How it showed.** An ORM's deletion with `SET_NULL` failed with `io` in each launch.

**Cause.** Any other statement made the transaction no deletion.

**The attempt.** Only an `INSERT` or a `CREATE` made a transaction no deletion. That gave
[X360](X360-a-purge-and-an-update-filled-the-disk.md), which has no remedy but a larger disk. Here the `DELETE` can be sent alone.

**Test.** `known_issue_a_deletion_beside_an_update_is_refused`, in `crates/cli/tests/cluster/full_disks.rs`.
