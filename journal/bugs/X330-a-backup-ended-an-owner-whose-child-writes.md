# A backup that only reads ended a bare owner whose child writes its log

Status: open

Found by: a tester of the last fixes. The fix of X303 caused it, and no release has it.

**How it showed.** After `cp -r`, the next sync failed with `io`. Nothing was lost.

**Cause.** Any process's open and any other's write together count as an intrusion.

The kernel also reports `touch -m` as an open and a write.

**Test.** `known_issue_an_owner_goes_on_when_just_the_date_of_its_open_log_is_set` in `crates/sdk/tests/bare/writes.rs` shows that second form.

**What failed.** Asking that one report have both the open and the write. That [lost data](X350-a-draft-of-two-files-acked-damage.md), so it was undone.

**Not tried.** Counting an open only until its close. Merged reports hide how many of each there were.
