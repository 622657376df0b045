# Nothing warned of a node that would not come back

Status: fixed
Found by: the review of release 0.3, by reading and by following the runbooks

**How it showed.** A charter from before a recovery, a manifest below the node floor, or a platform whose signer floor was
above the manifest's key: `status` reported no obstacle, and the node did not return after a stop.

**Cause.** The check knew only the identity that its own process had recovered, checked the image, and pinged the platform.

**Fix.** It compares the directory's charter with the running node's identity. It asks the node for the cell's floors when
the manifest on disk is lower than the running one. The platform answers a ping with its floor. And `manifest node`
refuses to sign below a floor that the mesh directory holds. `manifest program` refuses only to replace a manifest that
meets the floors, and otherwise warns, since such a program is refused at once and says why.

**Tests.** `a_charter_from_before_a_recovery_is_an_obstacle_to_a_restart` in `crates/cli/tests/cluster/recovery/seats.rs`,
and the two tests named `..._is_an_obstacle_to_a_restart` in `crates/cli/tests/cluster/diagnoses.rs`. For the signing,
`nothing_below_a_floor_is_signed_for_a_node_or_replaces_a_manifest_that_boots`.

**Cost.** One new message from the platform, which earlier hosts ignore. An earlier platform's floor is still unknown.
