# An overtaken plan gave advice that could not be followed

Status: fixed
Found by: a tester of the operator's tools

**How it showed.** Two workstations planned a recovery. One finished it, and the other merged that. There `recover apply` and `cell install`
said to use the directory with the latest charter, which it was.

**Cause.** The merge leaves `proposal.json`, which an install prefers to the current charter.

**Fix.** The refusal names that file, and says to delete it.

**Rejected, on paper.** Passing over the plan. `apply` would exit 0 for a plan that it had not applied, and that rule is part of the model of succession.

**Test.** `a_plan_that_a_merge_has_overtaken_is_named_for_deletion`, in `crates/cli/tests/cluster/recovery/copies.rs`.

**Cost.** None. The refusal, and the step that ends it, remain.
