# Beside greenlet, a body committed what it made of a swallowed outage

Status: partly fixed

Found by: a tester of the fix of J18. It is in no release.

**How it showed.** A limiter's body took a failed `SELECT` for a missing table, and stored a count of 1 over 4. The call failed, but its commit had landed.

**Cause.** Only the final confirmation read the noted refusal. The waits for pages sent ahead, for a refused write, and for a database's existence or deletion noted none.

**Fix.** While a stopped body holds a refusal, its thread's statements, commits and deletions of databases fail with it. Those waits now note an outage.

**Test.** `test_a_body_stores_nothing_after_it_has_swallowed_an_outage`, in `bindings/tests/sqlite/test_greenlets.py`. No test covers the added waits.

**Cost.** Until that body returns, other greenlets' statements on its thread are refused too, and their bodies then hold the refusal as well.
A body that repeats a statement until it succeeds never ends: repeat the whole call.

**Still open.** A key that the body writes afterwards is stored, since keys do not pass through the VFS. No fix was tried. The test's key case is expected to fail.
