# A fenced instance is told of its old schema by SQLite's errors

Status: fixed

Found by: a tester of the clients

**How it shows.** A statement that cannot be prepared fails with SQLite's own message and no cause, though a successor may have changed the schema.
On an idle connection that was so for "duplicate column name", "index already exists", a wrong count of values, and a blob's missing table or column.
In a transaction that has read, or beside an open query, it was so for "no such table", "no such column" and "table already exists" too. No row is shown, and
nothing is written. It breaks P65.

**Cause.** SQLite prepares from its copy of the schema. It checks that against the file for only some errors, and takes no lock for that if it has one.

**Fix.** After a `SQLITE_ERROR` with no cause, `tallyguard.Connection` and its cursors run `SELECT 1`. If the volume refuses that, they raise the refusal in its place.
That happens inside the batch of a script, so it tells of earlier commits. Closures, `Pipelined` and so the sample `sql` already held back every error until
their confirmation.

**Tests.** `test_a_fenced_instance_tells_nothing_of_its_schema` and `test_an_error_that_cannot_be_confirmed_tells_of_the_calls_earlier_commits`, in
`bindings/tests/sqlite/test_failures.py`.

**Cost.** A round trip for each such error. Python cannot tell an error of preparing from one of running, so in an outage both give way to `unavailable`, which fails an open transaction (J90).

**Still open.** A plain statement in C, on a `rusqlite::Connection`, or on a Python connection of another class. No fix is possible there. For such an error SQLite need call
neither the file, nor the trace, the progress handler or the authorizer, and the program gets the message straight from SQLite or `rusqlite`. The conversion to
`tallyguard_sqlite::Error` is given no connection. `test_known_issue_nor_does_it_through_a_plain_connection` shows it, and is expected to fail.

## Closed by the engine

The rest of this page is about the guard, which [one gate](../sql-engine.md) has replaced. A statement is prepared inside its call, and an error of preparing passes the gate like any other, in every language.

**Tests.** `a_replaced_instance_answers_no_call_in_any_state`, in `crates/sqlite/tests/sealed/fencing.rs`, and `test_a_fenced_instance_tells_nothing_of_its_schema`, in `bindings/tests/sqlite/test_failures.py`.
