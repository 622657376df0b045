# A body that repeats a statement after an outage is refused for ever

Status: open

Found by: a tester of the fix of [L01](L01-a-coroutine-in-c-lost-a-commit.md), which brought it to C programs with no coroutines. Release 0.3 went on.

**How it shows.** A helper repeats each statement that is `unavailable` with neither flag. Inside a closure it never ends, though the mesh is back. Nothing is lost.

**Cause.** J92's refusal lasts until the body returns, and repeats the outage's error. It cannot tell a repeat from a careless next step.

**Why the fixes stay.** Without L01's a commit can be lost, and without J92's a limiter can be wound back.

**Not built.** Another code for the later refusals. Under gevent they also reach other greenlets, for which "try again" is true. A draft turned the refusal into `bad_request` after ten tries and 10 s. It was never built or run.

**Test.** `test_known_issue_a_body_that_repeats_its_statement_outlives_an_outage`, in `bindings/tests/sqlite/test_greenlets.py`, is expected to fail.
