# The simulator's retirement test excuses one moving volume for each tombstone

Status: fixed
Found by: a model that checked the change to `has_stranded_one`, in `lab/sim/src/tests/retirement.rs`

**How it shows.** The old check was wrong: a tombstone that is being copied out is no stranded volume. But the new one is less strict than it need be. It subtracts every
tombstone, moving or not, so a volume that arrived late and is on its way out again can pass. It also passes if its last question gets no answer, though the census
has just shown a live volume. The last look of a run is not repeated.

**Fix.** The test saves the cell's redirects as it is retired, like the command. Each later look fails if a volume is live there, or if a redirect is new or has another count of moves.
So it also catches a volume that came and went between two looks, which neither earlier check did. The last look is repeated until the cell answers.
