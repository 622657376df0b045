# An unheard founder holds up the activation

Status: partly open; the advice is fixed, and the wait stays
Found by: a tester of the operator's fixes

**How it showed.** After a power cut, one seat had an empty disk and no link to the leader. Each `recover apply` exited 3 with "it is not the leader" and "Run this again", and `status` said to restart no node.
`cell install` did the same. The fix of [A06](A06-a-vacant-seat-counts-as-a-missing-log.md) brought it: release 0.7 activates after 6 s.

**Cause.** The leader waits until it hears that each founder has written. A founder that the others hear is not vacated, so the wait never ends. No text named that reason.

**Fix of the advice.** An activation that gets no receipt, and `status` of a cell that awaits one, now name this reason and the remedy: mend the link, or stop that founder's node. So does the manual.
They name it as a possibility, whether or not a link is cut. The leader's own reply is still "not the leader".

**The fix to try.** Hand the lead to a voter that hears every founder, or pass the founder's word on through a follower. Either changes the protocol, and neither was tried.

**Tests.** `a_cell_that_awaits_its_activation_says_what_ends_the_wait_for_an_unheard_founder`, in `crates/operator/ops/src/asking/status/tests.rs`. The expected failure is
`known_issue_a_cell_is_activated_though_its_leader_cannot_hear_one_founder`, in `crates/cell/node-core/tests/cell/unwritten_founders.rs`.

**What its tester tried.** The first script passes. The manual's remedy works as written: `status` notes the link, `apply` succeeds once that founder is stopped, and the data is there after it restarts.
