# `sql`'s `changes()` was wrong once its statement had fired a trigger

Status: partly fixed

Found by: a tester of the second fixes to SQLite

**How it showed.** After an insert of three rows that reached an FTS table, `UPDATE docs SET t = changes()` with a trigger
stored 3, 1, 1. The fix of F02 brought it, and that of F52 missed it.

**Cause.** The sample dropped its kept count once the total had moved. After each trigger, SQLite goes back to its own count,
which FTS had overwritten.

**Fix.** The kept count stands for the whole statement, unless a trigger may be the caller.

**Tests.** `changes_stays_the_same_while_its_statement_fires_triggers`, in `crates/cli/tests/cluster/sql.rs`.

**Cost.** In that case alone, each call of `changes()` reads the schema.

**Still open.** If some trigger or view calls `changes()` itself, the later rows still get FTS's count.
`changes_stays_the_same_even_if_a_trigger_calls_it_too` is expected to fail.

**Ruled out.** SQLite has no call that sets the count, and does not tell a function whether a trigger calls it. The request's
text does not tell either, if both call it. Without the savepoint a failed write could keep rows (G01), which is worse.
