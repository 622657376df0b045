# Beside greenlet, a body committed what it made of a swallowed outage

Status: fixed

Found by: a tester of the fix of J18. It is in no release.

**How it showed.** A limiter's body took a failed `SELECT` for a missing table, and stored a count of 1 over 4. The call failed, but its commit had landed.

**Cause.** Only the final confirmation read the noted refusal. The waits for pages sent ahead, for a refused write, and for a database's existence or deletion noted none.

**Fix.** While a stopped body holds a refusal, its thread's statements, commits and deletions of databases fail with it. Those waits now note an outage.
Keys do not pass through the VFS, so the C library asks it before each put, delete, batch and transaction.

**Test.** `test_a_body_stores_nothing_after_it_has_swallowed_an_outage`, in `bindings/tests/sqlite/test_greenlets.py`. No test covers the added waits.

**Cost.** Until that body returns, other greenlets' statements and writes on its thread are refused too (J95). A `tg_start` function can so fail for more than a bad argument.
A body that repeats a statement is refused until it returns (L06): repeat the whole call.

**Without greenlet.** A withheld query asks the mesh nothing, so no outage fails it. A write can wait, and fail: in a trial the sixth commit of 1 MB was `in_doubt`.
That body caught it, stored a key once the mesh was back, and its call succeeded with all of it acked. The error was true, and the manual promised nothing
about a body that catches one, so this is left as in code outside a body. The manual now says so.
