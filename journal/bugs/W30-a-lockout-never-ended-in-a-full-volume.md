# In a full volume, `limiter`'s lockout never ended

Status: fixed

Found by: the audit of release 0.5, by reading

**How it showed.** The manual had a caveat for it.

**Cause.** The timer needs a record of its own.

**Fix.** With no room, the launch keeps the timer in memory. The lock itself is stored, so a restart can only make the wait longer.

**Test.** `a_volume_with_no_room_for_a_timer_still_judges_the_last_attempt_and_ends_each_lockout_in_time`, in
`crates/programs/src/limiter/tests.rs`.

**Cost.** After a restart, that wait starts afresh at the next guess.

**What failed.** At first the guess after the wait cleared the timer in a write that was then refused for its size, so the wait began again.

**What its tester tried.** 28 lockouts in a full volume, with one wrong clock, paused nodes and kills. None ended early.
