# Inventories use up the room for deletions sooner

Status: fixed
Found by: a test of format 4 on a full disk

**How it showed.** A volume filled a tmpfs of 12 MiB. Then each launch deleted one key of a few bytes, and was killed. Release 0.6 acked 248 such launches,
and format 4 acks 174. After that, in both, the volume boots, but even the deletion of a large value fails with `io` until the disk is larger.

**Cause.** No checkpoint fits, so each launch adds a log, whose inventory lists all those before it. From about the 90th a log takes two blocks, so
the room that is kept for deletions ends before the limit of 256 files does.

**Fix.** Once a checkpoint is overdue, a launch starts its log where a short one before it started, and repeats that one's entries. The format already allowed that. Launches then cost nothing by themselves:
their deletions take the room that they would take in one launch. On the same tmpfs, 500 such launches were acked and left 15 files.

**What we did not choose.**

- Keeping 2 MiB would only have moved the limit.
- A small volume could own the room of its next checkpoint, as a large one owns its reserve. Only that would let it delete without end. But it would refuse growth at half of its disk, where release 0.6 goes on,
  and each volume would take a second copy's room at all times.
- A volume could spill as soon as its disk has room for only a few more copies, and so come under the rules of large volumes. But the host reports that room, and could then make any volume show which blocks it reads.
  The least reserve is also 12 MiB, which the disks that meet this bug often lack.

So the room for deletions was still finite in release 0.7: after 118 deletions of one row, a full volume could never write again. Release 0.8 takes the second choice after all. Under
[its rule](../room.md) a checkpoint always fits a disk that the volume has filled itself, though that room is not held against others. The test is `a_small_volume_that_is_full_overwrites_and_deletes_without_end`.

**Tests.** `launches_that_each_delete_a_key_take_no_more_room_than_one_would`, and one with crashes beside it.

**What the tester of its fix in 0.8 tried.** Not ended. Where no checkpoint fits, 50 to 100 small SQL deletions still use up the room for good (Z623), and the last deletion can fail at every launch (Z624). Deleting many rows at once works.
