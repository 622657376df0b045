# No successor booted beside an appending bare owner of 0.3

Status: fixed, for owners of 0.6. The first fix and its tests went with [the waits for mirrors](../standbys.md#what-went).

Found by: a tester of the fixes to the SDK. It came from the second fix of A01, and was never released.

**How it showed.** The owner appended every 5 ms, and committed every 2 s. Each successor ended `unavailable`.

**Cause.** Release 0.3 locks no log, so the boot took it for a copy that was still being made.

**Fix.** Once a file has changed under a loader, later rounds give the loader a snapshot of it, made before the sync. The boot claims if the file still
starts with those bytes after the second sync, and a repair must find them too. So the loader still reads only what was synced.

**Tests.** `appends_to_a_log_that_has_no_lock_keep_no_successor_out` and the one after it, in `crates/sdk/tests/bare/repairs.rs`. The copy in
`a_copy_that_never_stops_claims_nothing_...` now fills its file in from the end, since one that only appends past a verified state may boot.

**Cost.** Such a boot copies that file, and hashes all the files. Without room for the copy, it ends `unavailable` as before.

**Rejected.** Fencing the owner, which goes on appending until its next call. Trusting two loads in a row, between which a copy can start again.

**The second fix.** [A notice](../notices.md) shows that the owner runs in this directory. Once a boot has verified a head there, files of that owner may grow under its next look at the same
head. They must keep their inodes and get longer, which is more than is asked of a locked log. A copy elsewhere must still stand still. It costs one more load.

**Its test.** `appends_to_a_log_that_has_no_lock_keep_no_successor_out`, in `crates/sdk/tests/bare/repairs.rs`.

**What is left.** Its tester found [X305](X305-an-unlocked-log-with-reserved-room.md).
