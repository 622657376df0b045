# A parked cell on slow disks took over four seconds to resume

Status: open, with no test
Found by: the eleventh check, on a machine whose syncs took 0.2 to 0.8 s

**How it shows.** All five nodes got SIGTERM, with 4,807 records. They had a leader again after 0.5 s. But each one's first write of its log took 4.2 s, in which another
file on that disk was synced 13 times. Calls with a timeout of 4 s failed with `unavailable`. Nothing was lost.

Two of the nodes also logged that only a recovery opens the cell, between their own resumption and the third's, which came 40 ms later.

**Cause, not traced.** A resumed member starts a new log before it votes, and syncs its marker, checkpoint, segments and directory one after another.
