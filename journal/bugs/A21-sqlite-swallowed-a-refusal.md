# SQLite swallowed a refusal, and a replaced instance gave out a deleted key

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** An instance that was cut off inside a transaction ran `UPDATE keys ... RETURNING secret`, whose trigger
wrote to an FTS5 table. Its confirmation timed out, and it got the secret. Its authorizer denied pragmas.

**Cause.** The first call of the progress handler took the refusal. On SQLite 3.40 that call came from a pragma that FTS5 runs
in the write's prologue, and whose error it drops. `query_only` usually failed the write sooner, but the authorizer had denied it.

**Fix.** A refusal stands until the outer statement ends, and `query_only` is no longer used. The VFS's clock never gives zero
or less, at which SQLite would not trace a statement's end. That last case was only read, and has no test.

**Test.** `test_a_refusal_outlasts_the_statements_whose_errors_fts5_drops`, in `bindings/tests/sqlite/test_failures.py`.

**Cost.** A write that is refused inside a transaction now always rolls it back.

**What failed.** The same test in Rust passed without the fix, on the bundled SQLite 3.55.
