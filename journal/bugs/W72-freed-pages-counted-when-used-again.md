# A large backup could not be restored after its rows were deleted

Status: fixed

Found by: the tester of the drivers.

**How it showed.** With 82 KB in the volume, a restore of 70 MiB was `too_large`.

**Cause.** Only blocks past the committed length could be sent ahead, and freed pages lie before it.

**Fix.** A transaction that would be too large also sends ahead the blocks that replace zeros. The database's header lists them, readers take them for zeros, and a rollback or the next launch removes them. That is right for a `zeroblob`'s pages too.

**Cost.** The header has version 2 while it lists any. If the program crashes just then, release 0.5 refuses that database until this one has opened it.

**Tests.** `freed_pages_that_are_used_again_do_not_count_and_nobody_sees_them_before_the_commit` in `crates/sqlite/tests/sealed/limits.rs`.

**What its tester tried.** Loads of about 85 MB into freed pages, with pages of 1, 4 and 16 KiB, met commits, rollbacks, savepoints, restores, kills and a paused majority, beside snapshots from before and during the load. No data was lost or seen early. But after `ROLLBACK TO` the free pages keep the load's rows, and count again (X116). Loads of 70 to 160 MB that were rewritten before their commit were right, with and without `auto_vacuum`. Five kills and two pauses of all nodes in such a commit left all of it or none, but a name of 255 bytes can fail one (X167). No slow disk was tried.
