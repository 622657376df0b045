# On a nearly full disk, a `DELETE` beside an `UPDATE` or a pragma was refused

Status: fixed

Found by: the second tester of volumes. The fix of X260 caused it.

**How it showed.** An ORM's deletion with `SET_NULL` failed with `io` in each launch.

**Cause.** Any other statement made the transaction no deletion.

**What failed.** Only an `INSERT` or a `CREATE` made a transaction no deletion. That gave
[X360](X360-a-purge-and-an-update-filled-the-disk.md), which has no remedy but a larger disk.

**Fix.** SQLite's b-trees count the bytes of the rows and index entries that a transaction adds and erases. One that erases more is a deletion, whatever its
statements, as a write of keys is. A rollback to a savepoint forgets what was erased. A transaction of only `DELETE` and `DROP` still is one too, since FTS
grows as it deletes, and a statement that does not write to the sealed database no longer spoils that.

**Tests.** `so_it_does_beside_an_update_that_adds_nothing` and `a_transaction_that_adds_more_than_it_deletes_does_not_get_that_room`, in `crates/cli/tests/cluster/full_disks.rs`.

**Cost.** Six more lines of SQLite's source are changed, for an addition with each row.

**What its tester tried.** X331's script passes. But updates that only shorten a word, in a program that is launched again after each failure, now use up all the room for deletions (X445).

Since X493 the transaction must also delete a row. So the script's last case, a lone `UPDATE` that frees no page, is refused.

Since release 0.8 that `UPDATE` is taken on a disk that the volume has filled itself, as is any write that adds nothing. [The rule for room](../room.md) keeps enough for the checkpoints that they need.

**What the tester of its fix in 0.8 tried.** Not tried by itself.
