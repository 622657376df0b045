# Under gevent, overlapping bodies pass an outage on for ever

Status: open

Found by: a tester of the fix of J92, which brought it. It is in no release.

**How it shows.** Four greenlets loop on `withhold`, and each body waits and then inserts a row. After one outage every call failed `unavailable`, 3,795 times in 40 s, on a healthy mesh.
A pause after each failure ended it, six times of six. Nothing is lost.

**Cause.** A statement that is refused for another body's outage notes that refusal again, in every body of its thread, so in those that began afterwards too.

**Why J92's fix stays.** Without it a body commits what it made of a swallowed outage, which wound a limiter back. That is worse.

**The fix to try.** Let an inherited refusal fail its body's final confirmation, and refuse nobody's statements. That reopens J92 for a body that swallows the inherited error,
so it needs care. Nothing has been tried. Refusing a new body before it starts would let a retry loop starve the greenlet that holds the refusal.

**Test.** `test_known_issue_a_body_that_began_after_an_outage_outlives_its_refusal`, in `bindings/tests/sqlite/test_greenlets.py`, is expected to fail.
