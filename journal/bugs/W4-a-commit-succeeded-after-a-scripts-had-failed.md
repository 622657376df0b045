# A commit succeeded straight after a script's had failed

Status: fixed

Found by: the tester of SQL.

**How it showed.** On a fenced instance, `commit()` after a failed `executescript` succeeded with nothing saved. So did a second `execute("COMMIT")` under `autocommit=False`, and a commit after one that had reported a staged constraint.

**Cause.** Only a lone statement's failure was noted, and any call cleared the note, even the driver's own `BEGIN`.

**Fix.** The session notes it where a commit ends a failed transaction, and where a gate fails a call whose text commits. A statement or a rollback clears it, and nothing else does. `COMMIT` as text gives it again too.

**Cost.** None.

**Rejected.** Failing a repeated `executescript` likewise. A program that repeats a whole script in doubt would never get through.

**Tests.** `a_commit_after_a_failed_one_gives_its_error_by_whichever_way_either_comes` in `crates/sqlite/tests/sealed/transactions.rs`, and `test_no_commit_succeeds_straight_after_a_failed_one` in `bindings/tests/sqlite/test_failures.py`.

**What its tester tried.** The first script passes. The fix caused X110: under `autocommit=False`, one failed commit fails every later transaction that only stages.
