# An old redirect bore out a claim to a lost cell's volume

Status: fixed
Found by: the tester of the fixes for several cells

**How it showed.** A volume went through a second cell to a third, was destroyed there, and the third was lost. The second claimed it, and a deleted key signed again. A recovery from old logs stood in for a compromise.

**Cause.** The first fix of N07 believed a claim to which another cell had a redirect. That shows only that the volume was there once.

**Fix.** Every such claim needs the operator's word.

**Test.** `one_cells_claim_to_a_lost_cells_volume_needs_the_operators_word`, in `crates/cli/tests/cluster/recovery/copies/births/false_claims.rs`.

**Cost.** A few more honest cases need `--cell`.

**What the tester of the last fix tried.** The first scripts pass, and reading the changes showed no other way.
