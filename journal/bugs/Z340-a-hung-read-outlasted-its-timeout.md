# A call whose read of a segment hung outlasted its timeout

Status: fixed
Found by: comparing the manual with the promises of release 0.6 (P178)

**How it showed.** On a volume with one copy, a read of a block that never returned held its call for ever. In a transaction it held every other writer too.

**Cause.** Blocking calls and closures read on their own threads, and an async call's future waited for the pool with no deadline. A thread cannot leave a read.

**Fix.** A call reads by itself only what the kernel has at hand (`RWF_NOWAIT`). A second pool reads the rest, and the call waits for each block for at most its timeout. Those threads hold
the disk and not the volume, and a read that nobody wants any more is dropped before it begins.

The timeout is for each block, since a healthy scan may take minutes. But calls also stand in line, for the pool of lookups and for the turn to write, and each would then wait for a timeout more than the
one before. So a call that has seen a read time out while it stood in line gets only the rest of its own timeout.

**What we did not choose.**

- Ending an async call at a tick spares it the second pool, but does nothing for closures and SQL.
- Failing every read at once while one is overdue is simpler, but one bad file would stop the whole volume.
- Counting all time in line would fail the writers behind a long and healthy transaction.

**Cost.** Reads from the volume's cache take the same path as before, and those from the kernel's the same one system call. A read that waits for the disk gains two wake-ups. So does every miss
on a file system that refuses `RWF_NOWAIT`, such as overlayfs or FUSE. A `tmpfs` refuses it too, but is read directly.

**Test.** `every_call_whose_read_hangs_ends_as_unavailable_and_the_volume_goes_on`.
