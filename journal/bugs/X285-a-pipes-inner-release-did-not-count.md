# In a pipe, an inner savepoint that was released in time still left the connection failed

Status: fixed

Found by: the tester of the new rule for savepoints. The fix of X210 caused it.

**How it showed.** The same statements needed a `ROLLBACK` if they arrived together, and none if they came one by one.

**Cause.** Success was noted once for the whole pipe.

**Fix.** It is noted for each statement, and taken back if the gate fails.

**Test.** `an_inner_release_in_a_pipe_counts_unless_the_gate_fails_it`, in `crates/sqlite/tests/sealed/transactions.rs`.

**Cost.** None.

**What its tester tried.** 1,135 random sequences gave the same answers in a pipe as one by one. No gate failed in them.
