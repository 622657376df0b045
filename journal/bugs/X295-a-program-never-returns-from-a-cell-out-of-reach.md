# A program never returns from a cell that its agent lacks

Status: partly fixed
Found by: the tester of the fixes to cells

**How it showed.** With no gateways, a cell was drained into one that a host's config lacked, and back. An idle program there then failed every call. Nothing was lost.

**Cause.** An instance follows a redirect for good. That has always held for one that makes a call meanwhile, and L71's fix extends it to idle ones.

**Fix.** An idle program looks only once its relay has offered some other cell, as `an_idle_program_sends_little_however_often_hints_change` checks. One that makes a call is still stranded, and so is one whose relay has a third cell.

**Not built.** Asking the old cell again while the new one is silent. An instance relies on its count of moves only rising, and that change needs the model of moves first.
L71's fix stays, since it mends a case with no slip in the config. A restart ends this stall, and by reading so does giving the agent the new cell.

**Test.** `known_issue_a_program_returns_from_a_cell_that_its_agent_lacks`.
