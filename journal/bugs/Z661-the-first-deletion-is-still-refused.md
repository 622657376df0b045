# With a few blocks free, a small volume's first deletion was still refused

Status: fixed
Found by: the tester of the fixes of Z631 and Z650

**How it showed.** Z650's script still failed with a mount, and on a volume of 0.7 with 20 or 40 KiB free. Each failed launch took 4 KiB more. Before the fix of Z623 those passed.

**Cause.** There were three. A volume that could not make its reserve counted no room at all, though a few blocks were free. The margin of 16 KiB was then most of what was left. And a deletion that frees nothing by itself had no share of the room: one that a new launch repeats, or a mount's unlinking of a file.

**Fix.** Those few blocks count, and the margin is at most half of them. Deletions may log 2 KiB in a row beyond their share, which is less than a launch itself takes.

**Test.** `nor_do_they_where_each_follows_one_that_frees_nothing`, in `crates/program/sdk/tests/volume/room.rs`.

**Cost.** Each launch can take 2 KiB more of the room that Z623's fix keeps for one large deletion.

**What is left.** With under about 16 KiB free, no checkpoint is begun even of an emptied volume, so it needs a few more blocks before it takes a write.

**What its tester tried.** Its script passes in its default form. Nothing else was tried.
