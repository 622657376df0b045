# A commit that was tried again succeeded where the first had failed

Status: fixed

Found by: a second reading of the SQL engine, before its release.

**How it showed.** With the mesh frozen, Python's `commit()` failed in doubt. A second `commit()`, the usual answer to "database is locked", returned at once with no ack.

**Cause.** The first had ended the transaction, and in the DB-API a commit of nothing succeeds.

**Fix.** A connection keeps the error of a commit that has ended its transaction, and gives it again for a commit of nothing. Any other call, such as a rollback, clears it.
A broken constraint is not kept.

**Rejected.** Sending the second commit through the gate. That passes once the mesh is back, even if the first was rolled back.

**Tests.** `a_commit_that_is_tried_again_does_not_succeed_where_the_first_failed` in `crates/sqlite/tests/sealed/commits.rs`, and
`test_a_commit_that_is_repeated_after_one_in_doubt_waits_for_its_ack` in `bindings/tests/sqlite/test_gate.py`.
