# On slow syncs, a large `UPDATE` timed out beside a spill

Status: fixed
Found by: a tester of SQL

**How it showed.** With syncs of 0.25 s and a disk of 620 MiB, an update of 117 MB was `unavailable` after 12 s.

**Cause.** One spill held up the log for longer than the timeout, so the pages that were sent ahead timed out, though the disk was getting further.

**Fix.** Such a write waits on for up to a minute, while a spill is under way, the mesh has acked every sealed record, and no operation of the disk is half a timeout old. The update is saved after 27 s.
Longer segments were the other option, but they cost room on just such a disk. A commit that itself meets such a spill is still in doubt at its timeout.

**Test.** `a_load_waits_for_a_spill_that_outlasts_the_timeout`.

**Cost.** If the mesh fails during such a spill, the statement ends up to a timeout after the spill does.

**What its tester tried.** Its script passed. An update outlasted a short outage and was saved whole, and one in a lasting outage left no row changed. But that one ended only 15 to 23 s into the outage, with timeouts of 4 and 10 s (Z1190).
