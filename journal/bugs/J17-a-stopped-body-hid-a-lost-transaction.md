# Beside greenlet, a failed call said "untouched" of a transaction that was gone

Status: fixed

Found by: a tester of the fix of J15. It is in no release.

**How it showed.** A body's write failed in an outage, and the body went on to a commit. `withhold` said neither `in_doubt` nor `rolled_back`, so the
program repeated the call, and committed the second half of a transaction.

**Cause.** A stopped body recorded nothing, and relied on its batch. That knew only of open transactions, and of the last `ROLLBACK`.

**Fix.** Each stopped body of a thread records what a withheld one does, and fails by the same code. That includes a setting that has taken effect, and the
lifetime by which a closure's transaction is known to be left open. A batch counts the end of any failed transaction as a rollback, and a later rollback
no longer hides an earlier one. `defer` gives a commit back if withholding stops in the middle of it; no test forces that race.

**Tests.** `test_a_call_says_rolled_back_however_its_body_ends_the_failed_transaction` in `bindings/tests/sqlite/test_greenlets.py`, `test_stopped.py`
beside it, and `crates/sqlite/tests/stopped.rs`.

**Cost.** A failed batch says `rolled_back` if it has rolled back a transaction of its own after starting another batch in that.

**What still differs.** A stopped statement is refused before it runs, so a call that would have been in doubt may truly say that it did nothing, or was rolled back.
Tests that expect `in_doubt` of a body that starts in an outage therefore do not hold with withholding stopped.
