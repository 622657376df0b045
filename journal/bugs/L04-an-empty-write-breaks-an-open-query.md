# A write that changes nothing, in an outage, breaks its connection's open query

Status: fixed

Found by: a tester of the clients

**How it shows.** Beside an open query, a write outside `BEGIN` matches no row, and an outage begins before its commit. The error is `unavailable` with neither flag.
Afterwards a repeat is refused until the query is reset, and the query's next row fails with "disk I/O error" and no cause. Nothing is lost.

**Cause.** With nothing to send, the commit only confirms, and that error is not in doubt. `Guard::commit` spares SQLite only a failure that is, so the pager keeps this one.

**Test.** `test_known_issue_a_query_outlives_an_outage_of_a_write_that_changes_nothing`, in `bindings/tests/sqlite/test_failures.py`, is expected to fail.

**Not built.** Failing after SQLite's commit, as for one in doubt. That would commit temporary tables under an error that says that nothing was done, so it needs a guard of its own.

## Closed by the engine

The rest of this page is about the guard, which [one gate](../sql-engine.md) has replaced. A query's rows are copied out in its own call, and SQLite never hears of the gate's failure.

**Tests.** `a_connection_and_its_unread_rows_go_on_after_a_commit_in_doubt`, in `crates/sqlite/tests/sealed/failures.rs`, and `test_a_query_outlives_an_outage_of_a_write_that_changes_nothing`, in `bindings/tests/sqlite/test_failures.py`.
