# A run of one-row `DELETE`s left no room to drop the table

Status: fixed

Found by: the last tester of the fix of X360. Release 0.5 has it.

**How it showed.** About 130 in one launch used up the disk's last MiB. Then every launch failed its first `DELETE` or `DROP TABLE` with `io`.

**Cause.** Each logs two pages, and frees a few bytes.

**Fix.** The last quarter of that room is only for a deletion that frees as much as it logs, or is a launch's first write, as the manual says to make it.

**Limit.** Each acked write needs new bytes until a checkpoint fits, so no fixed room takes deletions without end. About 20 more launches that each delete
one row use up the rest. Refusing those too would block a deletion for which there is room.

**Test.** `a_launch_that_deletes_row_after_row_leaves_room_to_drop_the_table`, in `crates/cli/tests/cluster/full_disks.rs`.

**Cost.** Such a run ends its launch a quarter sooner.

**What its tester tried.** X331's script passes. But updates that only shorten a word, in a program that is launched again after each failure, now use up all the room for deletions (X445).
