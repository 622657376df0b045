# Late reads hold up asyncio, are failed by a close, and outlast a timeout

Status: open
Found by: a tester of the clients

**How it shows.** One cold `get` of 9 s held up every later call of its event loop. With three copies, `close` failed 734 of 2,000 gets in flight.
Beside paused stores, `integrity_check` took 18 s with a timeout of 2 s.

**Cause.** The C library's `Calls` watches only its oldest call. A close does not know of late reads, whose links end with the instance. SQLite goes
on to the next page after a failed read, and each read waits again.

**The fix to try.** Keep late reads in a second list with their own wakers. End a close only when none is left. Once a call has a failure, fail at
once every read that would wait.

**Tests.** `known_issue_a_close_waits_for_the_reads_in_flight` and `known_issue_an_integrity_check_ends_at_its_first_read_that_times_out`. None shows
the slow read.
