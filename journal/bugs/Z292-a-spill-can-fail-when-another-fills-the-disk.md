# A spill can fail when another program fills the disk

Status: fixed
Found by: large SQL transactions on a disk of 700 to 800 MiB, which `dd` filled at random moments

**How it showed.** In three of about 75 fills, the instance ended with `io`, for lack of room for a segment. The manual says that the reserve covers others who fill the disk.
Each time, a sort or a slow cursor was open. The next launch booted with every acked write. Plain puts survived 24 fills of 24.

**Cause.** Not proved. A merge that lacks room only rests, so the segment was a spill's, and the reserve was spent.

**The first fix.** Merges beside a reader no longer spend the reserve, and it no longer shrinks while larger tables are owed. After that, one of 104 fills still ended the instance.

**The second.** The reserve grows a moment after the writes that need it, so no size of it is sure. But no write rests on a spill, since the logs have all that it would write. So a spill that lacks room, a
descriptor or a permission now gives up its segment, and tries again after a pause of its own. Merges go on meanwhile. Writes are refused, or wait, as they do behind a slow spill. A close or a destroy still ends with `io`.

**Test.** `nor_does_a_spill_and_no_write_is_lost_meanwhile`. The fills with `dd` were not repeated.

**The rest, in release 0.8.** A close or a destroy leaves such a spill to the next launch, and succeeds. The test is `a_close_or_a_destroy_leaves_a_spill_that_lacks_room`.

**What the tester of its fix in 0.8 tried.** Not tried with another program during a spill.
