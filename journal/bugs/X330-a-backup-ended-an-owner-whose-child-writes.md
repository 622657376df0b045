# A backup that only reads ended a bare owner whose child writes its log

Status: partly fixed (open for `touch -m`)

Found by: a tester of the last fixes. The fix of X303 caused it, and no release has it.

**How it showed.** After `cp -r`, the next sync failed with `io`. Nothing was lost.

**Cause.** Any process's open and any other's write together counted as an intrusion.

**Fix.** One report must have both the write and an open or a last close. The kernel merges only those of one process.

**Test.** `no_bytes_are_acked_that_an_intruder_wrote_before_their_sync_but_a_childs_are` in `crates/sdk/tests/bare/writes.rs`.

**Cost.** An intruder that keeps a log open from one sync past the next passes for a child. Its damage is then found only in bytes that were already synced.

**What is left.** The kernel reports `touch -m` as an open and a write. `known_issue_an_owner_goes_on_when_just_the_date_of_its_open_log_is_set` shows it. X303 lost data, so its fix stays.
