# Late reads hold up asyncio, are failed by a close, and outlast a timeout

Status: fixed
Found by: a tester of the clients

**How it shows.** One cold `get` of 9 s held up every later call of its event loop. With three copies, `close` failed 734 of 2,000 gets in flight.
Beside paused stores, `integrity_check` took 18 s with a timeout of 2 s.

**Cause.** The C library's `Calls` watches only its oldest call. A close does not know of late reads, whose links end with the instance. SQLite goes
on to the next page after a failed read, and each read waits again.

**Fix.** [Late reads have an owner](../late-reads.md). A queue watches each by itself, and a close waits for them all. Once a read of a SQL transaction has timed out, its other reads fail at once.

**Tests.** `reads_that_wait_for_the_disk_hold_up_no_later_call`, `a_close_waits_for_the_reads_in_flight` and `an_integrity_check_ends_at_its_first_read_that_times_out`.

**Cost.** `tg_queue_take` can give a read of a large volume after later calls. Each read of such a volume changes one shared counter twice.

**What its tester tried.** Over 100,000 asyncio reads ran beside writes on a large volume with three copies, under cancellations, pauses, a takeover and closes with 1,500 reads in flight; none was stale or unacked, and no completion was lost. A connection with an open cursor worked again after a read had timed out. C's queue was tried only through Python.
