# An unheard founder holds up the activation

Status: fixed
Found by: a tester of the operator's fixes

**How it showed.** After a power cut, one seat had an empty disk and no link to the leader. Each `recover apply` exited 3 with "it is not the leader" and "Run this again", and `status` said to restart no node.
`cell install` did the same. The fix of [A06](A06-a-vacant-seat-counts-as-a-missing-log.md) brought it: release 0.7 activates after 6 s.

**Cause.** The leader waits until it hears that each founder has written. A founder that the others hear is not vacated, so the wait never ends. No text named that reason.

**Fix of the advice.** An activation that gets no receipt, and `status` of a cell that awaits one, now name this reason and the remedy: mend the link, or stop that founder's node. So does the manual.
They name it as a possibility, whether or not a link is cut. The leader's own reply is still "not the leader".

**Fix of the wait.** A member that has heard a founder say that it has written tells the leader, if the leader calls its link to that founder poor. So either a voter passes the word on, or a majority gives the founder up.
The message needs level 8 of both nodes, and the advice now names only that case. We did not hand the lead to a voter that hears every founder, since with two cut links among five there may be none.

**Tests.** `a_cell_is_activated_though_its_leader_cannot_hear_one_founder`, in `crates/cell/node-core/tests/cell/unwritten_founders.rs`, was the expected failure. In the simulator,
`no_follower_says_that_such_a_founder_has_written_to_a_leader_that_cannot_hear_it` loses the cell with `UnwrittenFounderIsVouchedFor` planted. The tester's script now activates the successor.

**Cost.** One new message, which is sent only before the activation, and beside a poor link.

**What the tester of the advice tried.** The first script passes. The manual's remedy works as written: `status` notes the link, `apply` succeeds once that founder is stopped, and the data is there after it restarts.

**What its tester tried.** The first script now activates the successor, and a reading of the new message found no way to vouch for a founder that has not written. Five founders and mixed releases were not tried.
