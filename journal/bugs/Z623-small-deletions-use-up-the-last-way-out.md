# Small deletions use up the room of a volume that is too full

Status: open

Found by: a tester of [the rule for room](../room.md). It is the rest of [Z91](Z91-inventories-use-up-the-room-for-deletions.md).

**How it showed.** Another file, or release 0.7, had left no room for a checkpoint. After about 100 SQL deletions of a few rows, every deletion failed with `io`, and so did `DROP TABLE`.

**Cause.** Each deletion is logged, and frees nothing until a checkpoint of the rest fits. Short ones were taken until the last block had gone.

**What was done.** The last 128 KiB are kept for a deletion after which a checkpoint fits, since that checkpoint can take the place of its log. Any other is then `too_large`, and says so. So such a volume can always be emptied.

**What is left.** It cannot always be emptied a little at a time. That would need a checkpoint that is written in parts, which is a spill, and a host must not be able to force one.

**Tests.** `deletions_that_free_too_little_leave_room_for_one_that_frees_it_all`, and the known issue after it, in `crates/program/sdk/tests/volume/room.rs`.

**What its tester tried.** Its script passes as it is, and with `old` or `--free 0.1 --step 5` it still sticks, as the known issue says, though `DROP TABLE` then works. Up to 19 SQL deletions ended the launch with `io` before the first `too_large`. The room that is now kept refuses even the first deletion of a volume with no reserve, which `kv` cannot get out of (Z650).

**What its tester tried.** Its script still passes after the fix of Z650: all 600 rows were deleted with no failed launch.
