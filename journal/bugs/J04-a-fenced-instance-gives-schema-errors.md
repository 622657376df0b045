# A fenced instance is told of its old schema by SQLite's errors

Status: open

Found by: a tester of the clients

**How it shows.** A statement that cannot be prepared fails with SQLite's own message and no cause, though a successor may have changed the schema.
On an idle connection that was so for "duplicate column name", "index already exists", a wrong count of values, and a blob's missing table or column.
In a transaction that has read, or beside an open query, it was so for "no such table", "no such column" and "table already exists" too. No row is shown, and
nothing is written. It breaks P65.

**Cause.** SQLite prepares from its copy of the schema. It checks that against the file for only some errors, and takes no lock for that if it has one.

**Why it is open.** The VFS cannot fix it. For such an error SQLite need call neither the file, nor the trace, the progress handler or the authorizer, and a C
program reads the message straight from SQLite.

**Not built.** Confirming after each such error in `tallyguard.Connection`, which would cover one class of one language. Python cannot tell an error of
preparing from one of running, so the cause would say "nothing was done" of a statement that had failed halfway.

**Test.** `test_known_issue_a_fenced_instance_tells_nothing_of_its_schema`, in `bindings/tests/sqlite/test_failures.py`.
