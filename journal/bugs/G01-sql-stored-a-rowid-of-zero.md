# `sql` stored 0 for `last_insert_rowid()` beside FTS3 or FTS4

Status: fixed

Found by: a tester of the second fixes to SQLite

**How it showed.** In a transaction, after an insert whose trigger fed such a table, the next write saw 0 and saved it. The
fix of F02 brought it.

**Cause.** The sample puts a savepoint round each write. FTS3 and FTS4 empty their buffer there with an insert, which clears
the rowid.

**Fix.** The guard puts the rowid back after each `SAVEPOINT` of a pipelined call. The sample cannot, since rusqlite has no
safe call for it.

**Tests.** `the_last_rowid_survives_a_write_that_reaches_an_fts_table`, in `crates/cli/tests/cluster/sql.rs`.

**Cost.** The VFS needs two more of SQLite's functions, which the C header offers.

**Ruled out.** Dropping the savepoint, or keeping it only for `RETURNING` and `FAIL`. By SQLite's source, a write in a
transaction that can break no constraint has no journal of its own, so after a type mismatch its earlier rows stay, and
nothing shows that. A function of the sample's own could not tell the cleared rowid from a row with the id 0.
