# A restored backup turned real numbers into other text

Status: fixed

Found by: the tester of SQL.

**How it showed.** After a trip through SQLite 3.40, a key was not found and could be inserted twice, and a `DELETE` corrupted an FTS5 index.

**Cause.** The number of digits was inferred from the last writer's version, which every commit overwrites.

**Fix.** An image states its digits in the suggested cache size, which outlasts commits, backups and `VACUUM`. `restore` takes the mark off. See [the design](../other-sqlite-versions.md#images-that-leave-the-volume).

**Cost.** A plain SQLite gives such a file a cache of about 512 pages. A backup that release 0.5 made to a plain file has no mark, and neither has a dump.

**Rejected.** The header's reserved bytes, which `VACUUM` clears.

**Tests.** `a_database_keeps_its_digits_whichever_sqlite_has_had_its_image` in `crates/sqlite/tests/sealed/backups.rs`.

**What its tester tried.** The first script passes. The fix caused X113, its other direction: real numbers that SQLite 3.40 added to an image come back with a lost key and a corrupt FTS5 index.
