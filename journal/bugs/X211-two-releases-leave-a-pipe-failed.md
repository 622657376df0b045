# In the sample `sql`, a failed transaction that ends in two `RELEASE`s of one name stays failed

Status: open

Found by: the last tester of the fixes. The fix of X196 caused it.

**How it showed.** Later transactions were refused until a `ROLLBACK`, as their errors said. Nothing is lost.

**Cause.** As for X191.
