# Nothing warned of a node that would not come back

Status: fixed
Found by: the review of release 0.3, by reading and by following the runbooks

**How it showed.** A charter from before a recovery, a manifest below the node floor, or a platform whose signer floor was
above the manifest's key: `status` reported no obstacle, and the node did not return after a stop.

**Cause.** The check knew only the identity that its own process had recovered, checked the image, and pinged the platform.

**Fix.** It compares the directory's charter with the running node's identity. It asks the node for the cell's floors when
the manifest on disk is lower than the running one. The platform answers a ping with its floor.

**Tests.** `a_charter_from_before_a_recovery_is_an_obstacle_to_a_restart` in `crates/cli/tests/cluster/recovery/seats.rs`,
and the two tests named `..._is_an_obstacle_to_a_restart` in `crates/cli/tests/cluster/diagnoses.rs`.

**Cost.** One new message from the platform, which earlier hosts ignore. An earlier platform's floor is still unknown.
