# A revocation counted a voter that had the permit to stop

Status: fixed

Found by: a tester of the fixes to orders

**How it showed.** Of three voters, one had the permit and another's machine was revoked. The permitted restart then closed
the cell.

**Cause.** The leader's roll call for a revocation ignored the permit.

**Fix.** The permitted voter does not count, so the revocation waits until the permit has ended, and the reply names the
permit. Below level 4 the leader may be of an earlier release, so the tool waits too, and the revocation stays pending.

**Tests.** `a_revocation_waits_until_the_cell_no_longer_depends_on_a_permitted_voter` in
`crates/mesh/tests/cell/voter_stops.rs`, and
`an_old_leader_is_sent_no_revocation_that_leaves_it_depending_on_a_permitted_voter` in `crates/ops/src/order_checks.rs`.

**Cost.** In a cell of three, revoking a voter's machine during a rollout waits for that one restart, or for `order
cancel-permit` and a repeat.
