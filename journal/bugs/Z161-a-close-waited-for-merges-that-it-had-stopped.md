# A close waited for merges that it had stopped

Status: fixed, and never released
Found by: reading the pace of writes beside `close` and `destroy`

**How it showed.** If writes were waiting for merges when the program closed or destroyed its volume, they and the close timed out in doubt. The test showed it; it was not run on real processes.

**Cause.** Writes waited while there was anything to merge, but only a serving owner began a step of a merge.

**Fix.** Merges go on for as long as any write waits to be logged.

**Test.** `a_close_or_a_destruction_finishes_the_writes_that_wait_for_merges`
