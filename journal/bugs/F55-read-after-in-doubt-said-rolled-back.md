# The read that should settle a commit in doubt said `rolled_back`

Status: fixed

Found by: a tester of the fixes to SQLite

**How it showed.** A call committed, began another transaction, and failed in doubt. Each read then told the program to start
again, though the commit was saved.

**Cause.** The second transaction had failed with the call, and refused every statement.

**Fix.** A withheld call in doubt leaves alone a transaction that it has only begun. One that a call in doubt has changed is
rolled back and takes queries, but no write or commit until `ROLLBACK`.

**Tests.** `a_read_settles_a_call_in_doubt_that_has_left_a_transaction_open`, in `crates/sqlite/tests/sealed/failures.rs`,
and `test_a_read_settles_a_script_that_has_committed_and_then_failed_inside_begin`, in
`bindings/tests/sqlite/test_failures.py`.

**Cost.** None.

**Ruled out.** Ending that transaction would let its later statements commit alone.
