# A segment that was restored in place got receipts unhashed

Status: fixed
Found by: a tester of the stores and their tools, on real processes

**How it showed.** Two stores were restored with `cp -a` from backups with a rotten block. A write was acked, though neither had the state.

**Cause.** Such a copy moves only the change time, which the store took for a new link, owner or mode.

**Fix.** A segment counts as merely touched only if the running store sees that one of those has changed. At a start, any changed segment is hashed before it counts.

**Test.** `a_segment_that_was_copied_or_written_is_foreign_but_one_with_a_new_mode_is_only_touched`.

**Cost.** Receipts wait for the hashing after a `chown` of a stopped store, or after a link that came and went between two looks.

**What its tester tried.** Its script passes. Nothing further was tried.
