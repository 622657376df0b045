# Rotating a backup by hard links stopped a large volume's writes

Status: fixed
Found by: a tester of the stores and their tools, on real processes

**How it showed.** Each host ran `cp -al` and removed the older snapshot. No write was acked until the stores had hashed the whole volume, which took 25 s.

**Cause.** The fix for Z577 distrusted any segment whose change time had moved with no new mode, owner or number of links.

**Fix.** Such a segment is only touched if the volume's label was touched too, and neither was truncated. [That rule](../telling-links-from-restores.md) has its own page.
The next write is now acked in 0.1 s, and Z577's script still passes.

**Test.** `links_that_come_and_go_only_touch_a_segment_and_hide_no_restore`.

**Cost.** One `fallocate` and 32 KiB for each segment, and the same for the label of a volume that has segments.

**What its tester tried.** Its script and Z577's pass, and running stores acked nothing on rotten segments that `cp -a` or `rsync --inplace` restored on ext4, XFS or Btrfs. On XFS the overhang pins room that was only guessed, 6 to 22% of the segments (Z1073).
