# After a move was undone, a recovery called the only true log out of date

Status: fixed, and [the record of disks has since been deleted](../marks.md), with this bug's test

Found by: a tester of the fix of L85, which brought it. It is in no release.

**How it showed.** A node was given a full disk, and then its old one again. The power failed as it began a checkpoint there. `--start recover` said to move out the only whole checkpoint.

**Cause.** Every checkpoint that a directory came with was taken for stale, even if the node had written nowhere else.

**Fix.** Such a directory is refused only until the other disk has shown that it has no later log, as before L85.

**Test.** `after_a_move_and_back_the_old_log_is_taken_once_the_other_disk_shows_none`, in `crates/ops/src/data_dir.rs`, fails without the fix.

**Cost.** None.

**Later.** This fix brought M42, and missed M41. The rule of M41 replaces it. The error now names the older checkpoint again, but says to keep it, and its test checks for those words.
