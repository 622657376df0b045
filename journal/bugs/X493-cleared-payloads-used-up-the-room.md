# Updates that cleared 1,100 bytes still used up the room for deletions

Status: fixed

Found by: the second tester of SQL's fixes. It is the rest of X445.

**How it showed.** 124 were acked, and then nothing could be deleted.

**Cause and fix.** Any threshold only moves this. A shrinking transaction now counts only if it has deleted a row.

**Test.** `nor_does_one_that_only_shortens_a_value`, in `crates/cli/tests/cluster/full_disks.rs`.
