# Updates that shortened a word used up the room for deletions

Status: fixed

Found by: the tester of SQL's fixes. The fix of X331 brought it back, and release 0.5 has it.

**How it showed.** A worker set `pending` to `done` 125 times, in 23 launches. Then nothing could be deleted.

**Cause.** Three freed bytes made a transaction a deletion.

**Fix.** One that shrinks the data counts only if a `DELETE` of it has removed a row. Counting those that freed 1 KiB too gave X493.

**Test.** `nor_does_one_that_only_shortens_a_value`, in `crates/cli/tests/cluster/full_disks.rs`.

**Cost.** An `UPDATE` that erases a short secret does not get that room. A `DELETE` does.
