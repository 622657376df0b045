# `order node-floor` exited 0, and a majority below the floor served on

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** Two of three voters ran the old version, and one of those was paused. The floor was accepted. The paused voter came back, and the two acked alone.

**Cause.** The check left out seats that are down, as if those could return only by joining. It also left out removed seats that still vote. `signer-floor` was the same.

**Fix.** Both count, unless the machine is revoked. The view does not say which seats that are down have a vote, so they count up to the number of voters that are missing.

**Test.** `a_voter_that_is_down_counts_against_a_floor_and_a_spare_does_not`, in `crates/ops/src/policy/order_checks.rs`.

**Cost.** A dead voter of the old version may have to be replaced or revoked first.

**What its tester tried.** Shrinking a cell with two voters below the floor. `signer-floor` was not run.
