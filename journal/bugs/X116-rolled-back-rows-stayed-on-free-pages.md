# Rows that were rolled back to a savepoint stayed on free pages

Status: fixed

Found by: the tester of the fixes of SQL.

**How it showed.** They were stored, went into backups, and made the next large load `too_large`.

**Cause.** SQLite keeps no journal of a free page that it uses again, so a rollback does not zero it.

**Fix.** `build.rs` has it keep one under `secure_delete`.

**Cost.** A longer journal, in memory. Free pages that were never zeroed, as in a restored plain file, still count toward the 60 MiB.

**Tests.** `rows_that_were_rolled_back_to_a_savepoint_are_not_left_on_free_pages` in `crates/sqlite/tests/sealed/backups.rs`.

**What its tester tried.** The first script passes. A load of 80 MB into freed pages, with another 80 MB that was rolled back to a savepoint, was right after a restart.
