# A spill can fail when another program fills the disk

Status: partly fixed
Found by: large SQL transactions on a disk of 700 to 800 MiB, which `dd` filled at random moments

**How it showed.** In three of about 75 fills, the instance ended with `io`, for lack of room for a segment. The manual says that the reserve covers others who fill the disk.
Each time, a sort or a slow cursor was open. The next launch booted with every acked write. Plain puts survived 24 fills of 24.

**Cause.** Not proved. A merge that lacks room only rests, so the segment was a spill's, and the reserve was spent.

**Fixed so far.** Merges beside a reader no longer spend the reserve, and it no longer shrinks while larger tables are owed. After that, one of 104 fills still ended the instance.

**A fix to try.** No write rests on a spill either, so let it give up and rest as a merge does.
