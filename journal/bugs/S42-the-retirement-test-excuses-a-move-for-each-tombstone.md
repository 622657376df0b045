# The simulator's retirement test excuses one moving volume for each tombstone

Status: open, in a test only
Found by: a model that checked the change to `has_stranded_one`, in `lab/sim/src/tests/retirement.rs`

**How it shows.** The old check was wrong: a tombstone that is being copied out is no stranded volume. But the new one is less strict than it need be. It subtracts every
tombstone, moving or not, so a volume that arrived late and is on its way out again can pass. It also passes if its last question gets no answer, though the census
has just shown a live volume. The last look of a run is not repeated.

**Fix, not made.** Fail at once if the census shows a live volume. Otherwise list the open moves, and fail unless each of their volumes is a tombstone.
