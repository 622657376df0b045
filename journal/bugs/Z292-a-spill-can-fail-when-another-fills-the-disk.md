# A spill can fail when another program fills the disk

Status: open
Found by: large SQL transactions on a disk of 700 to 800 MiB, which `dd` filled at random moments

**How it showed.** In three of about sixty fills, the instance ended with `io`, for lack of room for a segment. The manual says that the reserve covers others who fill the disk.
Each time, a sort or a slow cursor was open. The next launch booted with every acked write. Plain puts survived 24 fills of 24.

**Cause.** Not proved. A merge that lacks room only rests, so the segment was a spill's, and the reserve was spent. The reserve shrinks with the disk's room, while tables of the former size may still be owed.

**A fix to try.** No write rests on a spill either, so let it give up and rest as a merge does.
