# A bare launch hashes a sparse file's holes, and its files again after a backup by hard links

Status: fixed for holes. The read after a backup by hard links is the cost of K108's fix, and the manual states it.

Found by: the tester of the fixes to takeovers.

**How it shows.** With a hole of 4 GiB, a boot took 0.97 s in place of 0.03 s, and the write after `cp -al` 0.88 s in place of 0.005 s.

**Cause.** A new link moves the change time, as does damage that keeps the date. Only a read tells them apart.

**Fix.** A fingerprint counts the zeros at the start of each 64 KiB, and hashes the rest with its offset. So it can jump over a hole, and is the same for a copy that has none.

**Test.** `no_hole_is_read_by_a_boot_or_the_write_after_a_backup_by_hard_links` in `crates/sdk/tests/bare/damage.rs`.

**Rejected.** Sparing the read if the count of links has changed too. `cp -al` and then `cp -a` from a bad copy, a backup before a restore, would bring back X101.

**What its tester tried.** Its script passes, and a hole that is punched into synced data stops the next write.
