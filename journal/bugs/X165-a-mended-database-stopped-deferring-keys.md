# A database that was once mended switched `defer_foreign_keys` off

Status: fixed

Found by: the second tester of the fixes of SQL.

**How it showed.** A valid transaction failed with "FOREIGN KEY constraint failed".

**Cause.** A pragma is followed by a look at the indexes, and SQLite clears that setting at the end of each transaction.

**Fix.** The look restores the setting.

**Cost.** None.

**Tests.** `a_look_at_a_mended_database_leaves_foreign_keys_deferred` in `crates/sqlite/tests/sealed/other_versions.rs`.
