# A test assumed which seat starts a successor

Status: fixed, in the test
Found by: one failure of `seats_that_claim_a_majority_and_give_no_proof_get_only_the_timeout` on a busy machine

**How it showed.** The test waited in vain for `recover` to say that the seats had not proved their majority.

**Cause.** `recover` asks for that proof only if a launch that the plan needs is silent. The test silenced seat 2, which starts the successor if the logs are equal, since the last of
equals wins. If seat 2 lacked one entry at the power cut, another seat started it, and `recover` rightly went on to apply the plan.

**Fix.** The test silences the seat that the plan names, and asserts what it did before.

**How to show it.** In `cut_power`, freeze seat 2 and have the others commit a review first. The old test then never passes, and the new one passes whichever seat lags.
