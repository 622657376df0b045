# After a failed write to an R*Tree, the next call answered from an old state

Status: fixed

Found by: a tester of the clients. By its code, release 0.5 has it.

**How it showed.** A lone statement wrote to an R*Tree and failed. Another connection's deletion was then acked. The first one's next query, closure or backup still had the row.

**Cause.** SQLite rolls back while the R*Tree's blob is open, and so keeps a read transaction. On a plain file that locks writers out. Here it kept a snapshot.

**Fix.** After any statement that leaves no transaction open, failed or not, the engine ends whatever SQLite still has.

**Test.** `no_snapshot_outlasts_a_statement_that_a_virtual_table_has_failed`, in `crates/sqlite/tests/sealed/connections.rs`.

**Cost.** One look at SQLite's state for each lone statement.
