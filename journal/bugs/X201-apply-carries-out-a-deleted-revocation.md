# `recover apply` carries out a signed plan's withdrawn revocation once its file is deleted

Status: fixed

Found by: the third tester of the recovery's fixes. It is the rest of X145.

**How it showed.** The command refused the plan, and said to delete the file. It then sent the plan, and the machine was revoked. Plain
`recover` drafts anew.

**Cause.** Only `redraft` compares the plan's floors with those that the directory still owes.

**Fix.** Every step makes that comparison, and the check for withdrawals, until the holders have confirmed the successor. A plan that was already sent had escaped both.

**Tests.** `and_in_one_that_merges_the_withdrawal_after_its_draft` and `and_in_one_that_merges_it_before_the_confirmation`, in `crates/cli/tests/cluster/recovery/spent_orders.rs`.

**Cost.** A plan with a pending floor can be applied only from a directory that has that floor.

**What its tester tried.** Its script passes. Following the new advice under a waiver found X282.
