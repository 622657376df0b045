# A copy that was edited in memory came back with a wrong index

Status: fixed

Found by: the tester of the drivers.

**How it showed.** A query found 52 of 100 rows that SQLite 3.40 had added to a copy in memory.

**Cause.** A database in memory never overwrites the stamp, so `restore` believed that the indexes were checked.

**Fix.** An image has a digest of its stamp and its pages. Unless that fits, `restore` has the indexes checked.

**Cost.** `serialize` and `restore` hash the image.

**Rejected.** Checking after every restore. A restore that needs a check fails the writers that wait for the lock with `SQLITE_BUSY`.

**Tests.** `an_image_that_was_edited_under_its_stamp_has_its_indexes_checked` in `crates/sqlite/tests/sealed/backups.rs`.

**What its tester tried.** The first script passes. Reals that SQLite 3.40 added to an FTS5 table in memory still come back corrupt, as in 0.5. That is X113's kind.
