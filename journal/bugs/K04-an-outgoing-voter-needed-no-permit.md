# An outgoing voter was told that it could stop without a permit

Status: fixed
Found by: a tester of the operator's tools, by reading

**How it showed.** A permit that arrived during a change of voters was refused with "holds no voter, so it can stop without a permit",
while the cell still needed a majority of the old voters.

**Cause.** The rule looked only at the new voters. The online command waits for a healthy cell, but `order submit` did not.

**Fix.** At level 4 such a seat gets the refusal that the other voters get. For lower levels, `order submit` sends no permit while a change is
open, and exits 3.

**Tests.** `an_outgoing_voter_is_told_that_it_needs_no_permit_only_once_the_change_has_ended` in `crates/mesh/tests/cell/voter_stops.rs`, and
`no_permit_is_sent_during_a_change_of_voters`.

**Cost.** A rule of level 4. It changes only which refusal is signed. Below that level, a change can still begin between the tool's look and the order.

**Still open below level 4.** All members must sign the same refusal, so the cell's rule cannot change there. Stopping that voter costs the cell's margin until
the change ends. The test is `known_issue_below_level_4_an_outgoing_voter_is_told_that_it_needs_no_permit`. The tool could look again after the refusal. That was
not built, since no test on real processes can hold a change open at just that moment.

**Since 0.5.** [No node or tool runs with a cell below level 4](../oldest-release.md), so the open part and its test are gone. It is a hazard of the upgrade to 0.4.
