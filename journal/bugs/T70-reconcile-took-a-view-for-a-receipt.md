# `order reconcile` called a revocation enforced while its machine's writes were acked

Status: fixed
Found by: the eleventh check, while reading the code for [R83](R83-a-revoked-writer-stopped-with-no-refusal.md)

**How it showed.** `order revoke-machine` got no answer, so the operator ran `order reconcile`, as the manual says. It exited 0, with "each cell enforces all that
this directory has for it". A write that the revoked machine sent after that was acked.

1. The followers' answers to the leader are held, while it appends the revocation and then the command's review.
2. They are released, and the leader's messages are held instead. It commits both entries, and signs a view that has the revocation.
3. The followers have not applied it. They are a majority, and writes need no leader.

On real processes that worked in 4 of 8 tries. It lasts until the followers hear from a leader.

**Cause.** A cell signs no receipt until a majority has applied the floor and drained its tips. A view does not wait for that, and the command went by the view alone.

**Fix.** It also gets a receipt from each cell, for a `Skip` with the number 0. That uses no number, and its refusal names the next one, so a host cannot pass off an earlier receipt.

**Rejected.** Holding reviews back as well would leave `status` with no proof for the seconds that a large cell drains.

**Cost.** One more commit in each cell. A successor that awaits its activation signs no receipt, so the command fails until then.

**Test.** `reconcile_calls_a_revocation_enforced_only_on_a_later_receipt`

## `status` and `order submit`

Release 0.5 left these two going by views. Neither needs a signing key, so neither can get a receipt. From level 6 any member signs for the floors
whose drain is complete. `order submit` waits until each other cell has signed for the revocation, and `status` warns of any floor in a view that lacks that word.

**Rejected, on paper.** Showing only closed floors in a view: `cell install` must pass on those that are still closing. Replaying the activation for a receipt: nothing in that is fresh.

**Cost.** One more request in each cell that has floors. While another cell is below level 6, `order submit` of a revocation exits 3 and names `order reconcile`, and `status` goes by views.

**Tests.** `a_view_alone_does_not_show_that_a_revocation_holds`, in `crates/cli/tests/cluster/placement/late_changes.rs`, and `a_floor_is_reported_as_closed_only_after_its_drain`, in `crates/mesh/src/state/rules.rs`. The race itself was not played again.

**What its tester tried.** `status` warns of a revocation that the leader's host has forged into its view, but not if that host also lowers the level (X88). The check in `order submit` was only read. That has since been fixed.
