# On a nearly full disk, the deletion of a narrow row was refused

Status: fixed

Found by: the tester of full disks

**How it showed.** 17 of 85 failed with `io`, though 900 KiB were free.

**Cause.** A commit counted as a deletion only if it left more zeros than it found.

**Fix.** A transaction is one if its only changes are by `DELETE` or `DROP`.

**Test.** `so_does_one_that_updates_have_filled_and_whose_rows_are_narrow`, in `crates/cli/tests/cluster/full_disks.rs`.

**Cost.** None. No zeros are counted any more.

**What its tester tried.** The first script, and deletions beside other statements, which showed X331.
