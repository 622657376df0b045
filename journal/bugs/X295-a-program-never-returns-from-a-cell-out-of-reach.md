# A program never returns from a cell that its agent lacks

Status: fixed
Found by: the tester of the fixes to cells

**How it showed.** With no gateways, a cell was drained into one that a host's config lacked, and back. An idle program there then failed every call. Nothing was lost.

**Cause.** An instance follows a redirect for good. That has always held for one that makes a call meanwhile, and L71's fix extends it to idle ones.

**First fix.** An idle program looks only once its relay has offered some other cell, as `an_idle_program_sends_little_however_often_hints_change` checks. One that made a call was still stranded.

**Fix.** Until the new cell has welcomed it, an instance keeps its old session, and asks there beside each repeated hello. It goes back if that cell knows of a later move.
That answer acks nothing, and the count of moves still only rises. It gives the old cell no new power: the instance is just where it would be if a host had dropped the redirect.

**Tests.** `a_program_returns_from_a_cell_that_its_agent_lacks`, and `an_owner_that_cannot_reach_the_new_cell_goes_on_once_its_volume_is_back` with lost messages.

**Cost.** One more request for each repeated hello. An instance that the new cell has welcomed needs that cell's redirect, as after any move ([L71](L71-an-idle-program-is-stranded-by-a-drained-cell.md)).

**What the tester of the latest fix tried, before any later mending.** Four programs wrote and read through twelve moves to a cell that their agent lacked and back, with the leader paused at times: no call failed, and no value was stale. An owner that was replaced meanwhile was fenced on its return. If the volume goes on to a third cell, the program stays unavailable until it is back in the first.
