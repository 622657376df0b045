# A refused key-value boot fenced its owner

Status: fixed

Found by: a tester of the fixes to the SDK. It came from the fix of H31, and was never released.

**How it showed.** A bit flipped near the end of each checkpoint of a busy owner. A slow successor in that directory fenced the owner and ended
`corrupt`, in 7 boots of 8. No instance was left, and the only disk was damaged.

**Cause.** A look counted towards a fence if the owner had removed a file under it. Such a look had not reached the damage.

**Fix.** That rule is deleted. As in 0.3, only a look that has replayed the whole disk counts.

**Test.** `a_claimant_that_is_outrun_before_it_reaches_the_damage_fences_nobody`, in `crates/sdk/tests/volume/takeovers.rs`.

**Cost.** It opened H31 again for the key-value store, until that got held files too.

**Rejected.** A narrower rule. Any look that stops early can hide damage in the rest.
