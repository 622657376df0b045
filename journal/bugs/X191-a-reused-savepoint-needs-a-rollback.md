# A failed transaction that has reused a savepoint's name needs a `ROLLBACK`

Status: open

Found by: the third tester of SQL's fixes. The fix of X161 caused it.

**How it showed.** After a failed outermost `RELEASE`, every later transaction failed until a `ROLLBACK`.

**Cause.** Nothing tells which savepoint that `RELEASE` means. The promise allows this, and X161 was worse.
