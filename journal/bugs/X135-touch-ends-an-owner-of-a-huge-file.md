# `touch` ends a bare owner with `io`, if an earlier launch's file is over 64 MiB or was still open at the takeover

Status: fixed

Found by: the second tester of the fixes to boots and services. The fix of K108 caused it.

**How it showed.** The next write failed. Nothing was lost, and the next launch boots.

**Cause.** Such a file has no hash, so a new time of modification may mean any damage.

**Fix.** Every file gets a hash when a launch first opens it. That also finds damage which keeps the file's date.

**Test.** `no_hole_is_read_by_a_boot_or_the_write_after_a_backup_by_hard_links` in `crates/sdk/tests/bare/damage.rs`.

**Cost.** A file of any size is read through, even for a program that wants a little of it. A loader has to check every file anyway, so that at most doubles its reading.
