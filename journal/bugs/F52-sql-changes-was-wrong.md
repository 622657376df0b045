# `sql` gave a wrong `changes()` beside FTS

Status: fixed

Found by: a tester of the fixes to SQLite

**How it showed.** After a write of three rows that reached an FTS table, `SELECT changes()` gave 1. The fix of F02 brought
it.

**Cause.** The sample puts a savepoint round each write. FTS empties its buffer there, with statements that overwrite the
count.

**Fix.** The sample has its own `changes()`. It gives the count from before the savepoint for as long as SQLite's counts have
not moved, so a trigger still sees that of its own statements.

**Tests.** `changes_counts_the_clients_last_write_even_if_that_reaches_an_fts_table`, in `crates/cli/tests/cluster/sql.rs`.

**Cost.** One dependency, `scoped-tls`, which lets the function reach its connection in safe code.

**Ruled out.** A function that gives only the kept count is wrong in triggers. A savepoint only where it is needed leaves the
bug for `RETURNING` and `FAIL`.
