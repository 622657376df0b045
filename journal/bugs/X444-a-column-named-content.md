# An FTS table with a column named `content` was not rebuilt

Status: fixed

Found by: the tester of SQL's fixes. It is a rest of X113.

**How it showed.** A deleted row still matched a search.

**Cause.** A `LIKE` pattern took that column and a later option for `content=`.

**Fix.** The option is looked for among the statement's tokens.

**Test.** `reals_that_a_sqlite_with_other_digits_put_into_an_fts_table_can_be_deleted`, in `crates/sqlite/tests/sealed/backups.rs`.

**Cost.** None.
