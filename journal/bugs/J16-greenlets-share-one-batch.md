# One greenlet's failed call rolls back another's transaction

Status: fixed

Found by: a tester of the fix of J62. It is in release 0.3.

**How it showed.** While a body waited, another greenlet wrote in a transaction of its own. The body then failed. The other's transaction was rolled back, and the
body's error said `rolled_back`, though its own transaction was whole and could be committed.

**Cause.** A batch takes all that its thread has done since its start for its own.

**Fix.** With coroutines, an error that says `rolled_back` also rolls back each transaction that has been read in meanwhile, as for another thread's blob. So it is true.

**Test.** `test_a_call_that_says_rolled_back_has_rolled_back_its_own_transaction`, in `bindings/tests/sqlite/test_greenlets.py`.

**Cost.** Such a failure rolls back more transactions.

**Left open in release 0.4.** The other greenlet's transaction is rolled back. It is told so by `rolled_back`, and nothing that was acked is lost.
`test_known_issue_a_failed_call_spares_another_greenlets_transaction` shows it, and is expected to fail.

**Not built.** A history for each greenlet. No way of telling them apart is certain (J15), and a change that was put down to the wrong one would survive its failed call.

**Closed by [the new driver](../python-sql-driver.md).** A closure's state belongs to its `tx`, and nothing belongs to a thread. So a failed closure
rolls back only its own transaction. `test_a_failed_closure_spares_another_greenlets_transaction`, in `bindings/tests/sqlite/test_greenlets.py`,
replaces both tests.
