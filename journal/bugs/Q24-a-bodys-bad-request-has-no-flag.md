# In Rust and C, a body's `bad_request` hides what it wrote elsewhere

Status: open

Found by: a second reading of the SQL engine's tests, before its release.

**How it shows.** A closure's body writes a key, and then fails with `bad_request`, as for `ATTACH` of a file. The error is not in doubt, though the key stays.
The closure's own transaction is rolled back. Release 0.4 said `in_doubt`, and H58's test asserted that. Python still says so.

**Cause.** That code is also how a body declines, and the engine no longer counts a thread's writes.

**Why it is left.** Nobody repeats a `bad_request`, and the repeat was H58's harm. A flag on each would put every declined call in doubt.

**Tests.** `known_issue_a_bad_request_is_in_doubt_once_the_body_has_written_a_key`, in `crates/sqlite/tests/sealed/closures.rs`.
