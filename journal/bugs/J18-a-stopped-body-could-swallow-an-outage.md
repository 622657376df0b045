# Beside greenlet, a body could swallow an outage

Status: fixed

Found by: a tester of the fix of J15. It is in no release.

**How it showed.** A limiter's body took `OperationalError` for a missing table. An outage ended before the final confirmation, and a fourth guess was allowed.
A body that caught nothing raised its framework's error, where release 0.3 raised `Unavailable`.

**Cause.** Stopped statements wait for the mesh, so they can fail where withheld ones do not. The confirmation knew nothing of that.

**Fix.** A failed wait for the mesh is kept in each stopped body of the thread, and is its confirmation's error.

**Tests.** `test_a_body_cannot_swallow_an_outage` in `bindings/tests/sqlite/test_greenlets.py`, and `crates/sqlite/tests/stopped.rs`.

**Cost.** The call fails even if the body has repeated the statement with success, or if the statement was another greenlet's (J16) or a signal handler's.
