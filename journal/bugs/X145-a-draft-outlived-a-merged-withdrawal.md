# A saved draft carried out a revocation whose withdrawal had been merged

Status: fixed
Found by: the tester of the fixes to recovery

**How it showed.** `recover` drafted a plan with a pending revocation. A trusted merge then took its withdrawal, but the machine was revoked all the same.

**Cause.** Only a new draft was checked for withdrawn floors.

**Fix.** `recover` and `recover apply` also check a saved plan that has not been sent.

**Test.** `and_in_one_that_merges_the_withdrawal_after_its_draft`, in `crates/cli/tests/cluster/recovery/spent_orders.rs`.

**Cost.** None.
