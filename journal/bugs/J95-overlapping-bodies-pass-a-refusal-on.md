# Under gevent, overlapping bodies passed an outage on for ever

Status: fixed

Found by: a tester of the fix of J92, which brought it. It is in no release.

**How it showed.** Four greenlets loop on `withhold`, and each body waits and then inserts a row. After one outage every call failed `unavailable`, 3,795 times in 40 s, on a healthy mesh.
A pause after each failure ended it if bodies were short. With 20 independent requests a second, whose bodies waited for up to 5 s, nothing did. Nothing is lost.

**Cause.** A statement that is refused for another body's outage notes that refusal again, in every body of its thread, so in those that began afterwards too.

**Why J92's fix stays.** Without it a body commits what it made of a swallowed outage, which wound a limiter back. That is worse.

**Fix.** While a body holds a refusal, `tg_sqlite_withhold` refuses to start another on that thread. So the outage ends with the bodies that met it.
In the 15 s after an outage, those independent requests had 254 to 322 successes and no failure, where they had had none and 300 to 356 failures (three runs each).
The four greenlets recover too, if they call `gevent.sleep(0)` after a failure, which did not help before.

**Tests.** `test_overlapping_bodies_pass_no_outage_on`, in `bindings/tests/sqlite/test_greenlets.py`.

**Left open in release 0.4.** A loop that repeats a refused call and never lets another greenlet run keeps the holder from returning, and spins for ever.
Since J92's fix that was so for a plain statement, and for a body that runs a statement before it waits. Now it is so for every body, so the first script,
which never pauses, hangs where it used to fail each call. We kept the fix, because a pause is now sure to help, and before it nothing was.
`test_known_issue_a_loop_that_lets_no_greenlet_run_outlives_an_outage` is expected to fail.

**What failed.** We built the other way: refuse only writes, and let an inherited refusal fail its body's call but hold up nobody. The first script then passed.
But a second body took its refused `UPDATE` for a missing table, waited until the holder had returned, and stored a count of 1 over 4. That is J92 again.

**Why no fix is complete.** While the holder lives, any write may be its own, and must be refused. Any running body may have got that refusal, and is then a holder too.
So the chain ends only if no body starts, and the holder returns only if the program lets it run. Anything better needs to tell greenlets apart (J15).

**Rejected.** Calling `gevent.sleep` for the program when a body is refused. Another greenlet could then commit half a transaction on a shared connection,
at a point where the program expects no switch.

**Closed by [the new driver](../python-sql-driver.md).** A closure's own statements do not ask the mesh, so an outage gives them no error to swallow,
and no refusal is kept for a thread. `test_a_body_that_has_met_an_outage_holds_up_nobody` and
`test_an_outage_gives_a_bodys_own_statement_no_error_to_swallow`, in `bindings/tests/sqlite/test_greenlets.py`, replace both tests.
