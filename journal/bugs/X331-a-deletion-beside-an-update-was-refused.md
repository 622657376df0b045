# On a nearly full disk, a `DELETE` beside an `UPDATE` or a pragma was refused

Status: fixed

Found by: the second tester of volumes. The fix of X260 caused it.

**How it showed.** An ORM's deletion with `SET_NULL` failed with `io` in each launch.

**Cause.** Any other statement made the transaction no deletion.

**Fix.** Only an `INSERT` or a `CREATE` does.

**Test.** `so_does_one_that_updates_have_filled_and_whose_rows_are_narrow`, in `crates/cli/tests/cluster/full_disks.rs`.

**Cost.** A lone `UPDATE` that frees no page is still refused in the last MiB.
