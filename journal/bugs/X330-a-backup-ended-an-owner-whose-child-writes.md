# A backup that only reads ended a bare owner whose child writes its log

Status: fixed

Found by: a tester of the last fixes. The fix of X303 caused it, and no release has it.

**How it showed.** After `cp -r`, the next sync failed with `io`. Nothing was lost.

**Cause.** Any process's open and any other's write together count as an intrusion.

The kernel also reports `touch -m` as an open and a write.

**Fix.** Only a process that has opened the file for writing counts, which one event shows. The events are read only when a draft begins and at its sync. An intruder counts only while there are bytes that no sync has hashed.

**Tests.** `an_owner_whose_child_writes_goes_on_during_a_backup_and_after_it` and `an_owner_goes_on_when_just_the_date_of_its_open_log_is_set`, in `crates/sdk/tests/damage/main.rs`.

**What failed.** The same rule, while each new file still read the events. That [lost data](X350-a-draft-of-two-files-acked-damage.md).

**Cost.** A process that opened a log before the draft began passes for a child.

**What is left.** The kernel reports `touch -m` exactly as it does a write. Over unhashed bytes, to go on would be to ack damage too. `known_issue_an_owner_goes_on_when_the_date_of_unsynced_bytes_is_set` shows the stop.

**What its tester tried.** Its script passes. The rule first caused X441.

**Since release 0.7.** With [the writer that hashes](../bare-writer.md), only bytes count, and no child writes. The test is `a_backup_a_new_date_or_a_write_of_the_same_bytes_stops_nothing` in `crates/sdk/tests/intruders.rs`.
