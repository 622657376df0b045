# A resumed launch could write a log that its note did not name

Status: fixed
Found by: a second reader. It was shown on the log alone, and not on a cell.

**The sequence.** A checkpoint of a state at level 4 is written in blocks, because it shares a group with the change of layout. The disk then stalls,
so it never shows level 5 as committed. The member adopts a keeper, parks and resumes.

**Cause.** The new launch chose its layout by the level that it had replayed. So it wrote a checkpoint for trailers, which is never noted, and deleted
the files that its note still named. If it stopped before its next checkpoint, it left a baton that its disk could not satisfy.

**Fix.** A resumed launch writes blocks from its start.

**Test.** `a_resumed_launch_notes_its_first_checkpoint_without_being_told_the_level`, in `crates/node/src/log/tests/vouching.rs`.
