# A copied table inherited an index that queries were meant to avoid

Status: fixed

Found by: a tester of release 0.6.

**How it showed.** Two rows of SQLite 3.40 shared a key of a `UNIQUE` index on `date(day)` under 3.55. After `INSERT OR IGNORE INTO new SELECT * FROM t`, the new table had both rows,
and a query found one. A foreign key's lookup used such an index too.

**Cause.** Four patches kept the planner off an avoided index. SQLite's bulk copy and its foreign keys find indexes by other code.

**Fix.** [The index is set aside](../setting-indexes-aside.md) in the connection's schema, which all of that code reads. A database that 0.6 has mended is checked again, so an inherited index is found.

**Tests.** `a_bulk_copy_of_its_table_does_not_inherit_it`, `no_statement_opens_it_or_outdates_it` and `what_release_0_6_left_of_its_repairs_opens_whole`,
in `crates/sqlite/tests/sealed/set_aside.rs`.
