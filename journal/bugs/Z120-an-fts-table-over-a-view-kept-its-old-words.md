# An FTS table over a view kept its old words

Status: fixed

Found by: a second reading of the fix of [Z31](Z31-an-fts-table-answered-from-its-old-words.md).

**How it showed.** An FTS table took its rows from a view with the column `n || ' kg'`, and a SQLite with other digits had indexed a real number there. After a restore, a search missed that row,
with no error. A generated column does the same.

**Cause.** A table was compared with its rows only if one of its values was a real number whose digits differ. This value was text by then.

**Fix.** The rows are read under both numbers of digits, and the table is checked if the two hashes differ. That costs a second scan, once for each database from another SQLite.

**Test.** `so_can_those_that_a_view_or_a_generated_column_has_made_into_text`, in `crates/program/sqlite/tests/sealed/backups.rs`.
