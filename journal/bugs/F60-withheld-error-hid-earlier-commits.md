# A withheld body's own error hid its earlier commits

Status: fixed

Found by: a tester of the fixes to SQLite

**How it showed.** The body committed, and then failed with `too_large`. The confirmation succeeded, so the error came out
with neither flag.

**Cause.** The error told only of the statement that had failed.

**Fix.** Python's `withhold` and Rust's `Pipelined::run` are batches. In C the body keeps its own results, and can use
`tg_sqlite_start_batch`.

**Tests.** `a_pipelined_calls_own_error_tells_of_its_earlier_statements`, in `crates/sqlite/tests/sealed/failures.rs`, and
`test_a_withheld_bodys_own_error_tells_of_its_earlier_commits`, in `bindings/tests/sqlite/test_failures.py`.

**Cost.** A volume's error that leaves such a body now rolls back the open transactions that the body has changed.
