# In the sample `sql`, a failed transaction that ends in two `RELEASE`s of one name stays failed

Status: open

Found by: the last tester of the fixes. The fix of X196 caused it.

**How it showed.** Later transactions were refused until a `ROLLBACK`, as their errors said. Nothing is lost.

**Cause.** A client that repeats its inner `RELEASE` sends the same statements, and would have half a transaction saved.

**What was tried.** Three rules to tell the two apart, which caused X111, X196 and X210. [None can exist](../failed-savepoints.md). A pipe's queries
are now answered in that state, and only its writes wait for the `ROLLBACK`.

**Test.** `known_issue_balanced_releases_of_one_name_end_a_failed_transaction`, in `crates/sqlite/tests/sealed/transactions.rs`.
