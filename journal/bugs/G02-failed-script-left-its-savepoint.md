# A batch that "did nothing" left its savepoint

Status: fixed

Found by: a tester of the second fixes to SQLite

**How it showed.** The script `SAVEPOINT a; SELECT ...; INSERT ...; RELEASE a` failed at its query with neither flag. Its
repeat released only the second `a`, so that row and every later one were reported done and never saved. `ROLLBACK TO` undid
rows under the same error. `withhold` and `Pipelined::run` did so too, and so did release 0.3.

**Cause.** A batch heard only of writes.

**Fix.** It hears of each statement that begins or controls a transaction, as a withheld call does. One that has rolled back
a transaction from before its start is `rolled_back` too.

**Tests.** `a_failed_call_that_has_begun_or_partly_undone_a_transaction_says_so`, in
`crates/sqlite/tests/sealed/failures.rs`, and `test_a_script_that_fails_after_its_savepoint_says_so`, in
`bindings/tests/sqlite/test_failures.py`.

**Cost.** A batch that fails after a bare `BEGIN` is `rolled_back`, and needs its `ROLLBACK`.
