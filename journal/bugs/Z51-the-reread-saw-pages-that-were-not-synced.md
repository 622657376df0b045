# The reread was satisfied by pages that were not synced

Status: fixed

Found by: a tester of [the bare writer](../bare-writer.md).

**How it showed.** Another process zeroed a draft's new file before its `fdatasync`, and wrote the right bytes back just after, as a restore in place may. The state was acked. After a power cut
the boot was `corrupt`. It was never released.

**Cause.** The reread shows the cache. A new file's change time was first noted after its sync, and a log's was last compared before the reread.

**Fix.** The time is noted before the sync, and compared after the reread. If another has moved it, the file is synced again.

**Test.** `bytes_that_another_has_put_back_after_the_sync_are_synced_again` in `crates/sdk/src/bare/writer.rs`.

**Cost.** A new file that another thread appends to during its first sync is synced and read twice.
