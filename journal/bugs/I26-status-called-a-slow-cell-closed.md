# `status` called a slow cell closed

Status: fixed
Found by: a tester of the fixes to elections

**How it showed.** With voters a round trip of 560 ms apart, `status` said `CLOSED: no majority is in reach`, while writes succeeded.
`recover` said that the cell needed no recovery, and a node takes no signing key's halt while it has a leader. But an operator who
believed `status` could have stopped the nodes.

**Cause.** A node's report counted only the peers that answered its roll call within 500 ms, for the margin and for the condition alike.

**Fix.** If the roll call runs out with no majority, the condition also counts the peers whose echoes still arrive (`node/status.rs`). Such
a link works both ways. The margin and the seats still rest on the roll call alone, so `status` says `DEGRADED` and names the slow links.

**Tests.** `a_majority_that_answers_a_roll_call_late_is_not_called_lost_and_gives_no_margin` in `crates/mesh/tests/cell/far_links.rs`. The
test after it checks that a voter which hears the others, and is not heard, still reports no majority.

**Cost.** None in formats. A cell below level 3 has no echoes, and reports as before.

**Rejected, on paper.** A longer roll call. The tool waits only 1 s for a node, and so does the tool of 0.3.
