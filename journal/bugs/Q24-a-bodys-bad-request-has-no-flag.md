# In Rust and C, a body's `bad_request` hides what it wrote elsewhere

Status: fixed

Found by: a second reading of the SQL engine's tests, before its release.

**How it shows.** A closure's body writes a key, and then fails with `bad_request`, as for `ATTACH` of a file. The error is not in doubt, though the key stays.
The closure's own transaction is rolled back. Release 0.4 said `in_doubt`, and H58's test asserted that. Python still says so.

**Cause.** That code is also how a body declines, and the engine no longer counts a thread's writes.

**Fix.** Every error of the volume that leaves a body is in doubt, with no exception for its code. A body in Rust declines with
`SqlErrorKind::Declined`, and one in C with `tg_sql_abort`.

**Test.** `a_bad_request_is_in_doubt_once_the_body_has_written_a_key`, in `crates/sqlite/tests/sealed/closures.rs`.
