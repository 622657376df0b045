# Each sync read a whole log from `fallocate`

Status: fixed

Found by: a tester of the second fixes to the SDK. It came from the fix of F94, and was never released.

**How it showed.** After `tar` had read a log of 256 MiB, an append took about 30 ms, up from 2 ms, and stayed so. Nothing was lost.

**Cause.** On ext4, `SEEK_DATA` reports such room as data once it is cached, and each sync's read kept it cached.

**Fix.** When a sync finds more zeros than before, it drops them from the cache, 2 MiB at a time from the end. It stops at the
first piece that does not become a hole, since those zeros were written. A backup may only have held that piece, so the next few
syncs try again.

**Test.** `a_log_from_fallocate_is_not_read_again_and_again_once_a_backup_has_read_it` in `crates/sdk/tests/bare/writes.rs`, which
counts the bytes that a sync reads.

**Cost.** The first sync after a backup still reads the room once. A log with over 2 MiB of written zeros has up to 2 MiB read from
the disk again in a few syncs after it grows. A file system in memory cannot drop pages, and a confined host on ARM cannot ask.

**Rejected.** Dropping all zeros after each search, which would read written ones from the disk at every sync. `FIEMAP`, which
needs unsafe code, and which a confined host may not call.
