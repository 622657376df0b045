# A long write ended a mounted program whose space was half empty

Status: fixed where the write can fit
Found by: a tester of the fix of Z380

**How it showed.** In a signed space of 100 MiB, with 35 MiB of other files, the second `pwrite` of a file of 16 MiB ended the launch with `io`. The same bytes in pieces were taken.

**Cause.** Since the fix of Z380 such a write is one transaction. `needed_with_segments` summed about 51 MiB of files, 16 of log, 17 of spill, 10 for merges, and 8 that are kept for deletions. No rewrite could lower that, so the refusal was final.
But the spill frees the log before those last two are needed. The rule knew that of a long chain on the disk, and not of the write that makes it long.

**Fix.** The backlog and the write's own log count as part of that chain. The sum is then about 94 MiB. As before, a write that a spill or a merge would make room for starts one, and the mount waits.

**Test.** `a_long_write_needs_no_room_for_deletions_beside_the_log_that_its_spill_frees`, in `crates/program/sdk/tests/volume/room.rs`. The rule's model has the same change.

**Cost.** This is what is left of the cost of Z380's fix. A whole write is on the disk twice, beside the bytes that it replaces. With 50 MiB of other files those alone take 99 MiB, so the second save still ends the launch, where release 0.7 saved it in pieces that a crash could part.
The guide on unmodified programs gives the room that such a write needs.

**What its tester tried.** Its script passes with 35 MiB of other files, and still ends at 50, as recorded. Thirteen times a space was filled with writes of up to 16 MiB, and the next launch read every file rightly and removed it.
