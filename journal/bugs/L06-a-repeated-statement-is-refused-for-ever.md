# A body that repeats a statement after an outage is refused for ever

Status: fixed

Found by: a tester of the fix of [L01](L01-a-coroutine-in-c-lost-a-commit.md), which brought it to C programs with no coroutines. Release 0.3 went on.

**How it shows.** A helper repeats each statement that is `unavailable` with neither flag. Inside a closure it never ends, though the mesh is back. Nothing is lost.

**Cause.** J92's refusal lasts until the body returns, and repeats the outage's error. It cannot tell a repeat from a careless next step.

**Why the fixes stay.** Without L01's a commit can be lost, and without J92's a limiter can be wound back.

**Fix.** The body's refusal counts its repeats. From 10 s after the tenth it is `bad_request`, and says to let the body return. The call itself still ends `unavailable`, so repeating that works.
This is in the VFS, so it covers Rust's closures too. Another code from the first repeat would be wrong: under gevent the refusals also reach other greenlets, for which "try again" is true.
The time starts at the tenth refusal, so that a thread which was refused once, long ago, is not given up on in one burst.

**Tests.** `test_a_body_that_repeats_a_refused_step_is_told_to_return`, in `bindings/tests/sqlite/test_greenlets.py`, shows the fix. `test_known_issue_a_body_that_repeats_its_statement_outlives_an_outage` is still expected to fail.
There is one more in `test_default_withhold.py`, and one for both limits in `crates/vfs/src/refusal.rs`.

**Cost.** The body still does not go on, as it did in release 0.3. If it stays for that long, other coroutines of its thread get `bad_request` too, until it returns.
A loop that repeats every error, whatever its code, still never ends.

**Closed by [the new driver](../python-sql-driver.md).** No refusal is kept for a thread, so a repeated statement goes on once the mesh is back.
`test_a_body_that_repeats_a_step_outlives_an_outage`, in `bindings/tests/sqlite/test_greenlets.py`, replaces these tests.
