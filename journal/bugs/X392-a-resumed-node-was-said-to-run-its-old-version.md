# A node that resumed on a new version was said to run its old one

Status: fixed
Found by: the tester who checked the promises

**How it showed.** After an upgrade of all nodes at once, `status` showed version 1, and `order node-floor 2` was refused.

**Cause.** The cell went by the manifest of the member's admission.

**Fix.** The view and the choice of voters go by the launch that has attested on the link.

**Test.** `an_upgrade_of_every_node_at_once_fails_no_call_and_a_downgrade_gets_no_baton`, in `crates/cli/tests/cluster/parking/rollouts.rs`.

**Cost.** None. A seat that is down still shows the version of its admission.
