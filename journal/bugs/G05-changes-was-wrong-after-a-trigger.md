# `sql`'s `changes()` was wrong once its statement had fired a trigger

Status: fixed

Found by: a tester of the second fixes to SQLite

**How it showed.** After an insert of three rows that reached an FTS table, `UPDATE docs SET t = changes()` with a trigger
stored 3, 1, 1. The fix of F02 brought it, and that of F52 missed it.

**Cause.** The sample dropped its kept count once the total had moved. After each trigger, SQLite goes back to its own count,
which FTS had overwritten.

**Fix.** Before a write, the sample puts SQLite's own count right, so every caller gets what SQLite gives it. No call sets
that count, but a rollback leaves it. So the sample makes a table inside a savepoint, replaces one row that many times, and
rolls back. `total_changes()` leaves those rows out. The kept count now serves only statements that fire no trigger which could ask.

**Tests.** `changes_stays_the_same_while_its_statement_fires_triggers`, `changes_stays_the_same_even_if_a_trigger_calls_it_too`
and `each_caller_of_changes_beside_fts_gets_its_own_count`, in `crates/cli/tests/cluster/sql.rs`.

**Cost.** A write that follows one whose count FTS has overwritten first reads the schema's text. If that or the request may call
`changes()`, it also takes a step for each row of the earlier write, and SQLite loads the schema again.

**What failed.**

- Choosing between the two counts by whether a trigger may be the caller. It is wrong if both the statement and a trigger call,
  and it missed a column's default.
- Refusing in that case. It was built, and also refused a trigger that asks for the count of its own insert of one row, with no
  way round for the client.
- Without the savepoint a failed write could keep rows (G01), which is worse.
