# A crash after `limiter`'s last charge left a lockout that no launch started

Status: fixed

Found by: the tester of the clients, on release 0.5

**How it showed.** The lockout began only at the next guess.

**Cause.** The timer was a second write.

**Fix.** The charge starts it, unless the volume has no room for that.

**Test.** `the_write_that_spends_the_last_attempt_starts_the_lockout`, in `crates/programs/src/limiter/tests.rs`.

**Cost.** None.

**What its tester tried.** Forty kills within 6 ms of a last attempt. Every account opened again, and none early.
