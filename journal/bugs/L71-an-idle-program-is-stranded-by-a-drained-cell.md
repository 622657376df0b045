# A program that was idle during a move is stranded once the old cell stops

Status: fixed for a cell that is drained or retired, and a program exits once its host lacks the cell; open while a stopped cell is still in the config

Found by: a tester of the operator's tools

**How it shows.** A volume was moved, its manifest was signed again, and the empty old cell was given up. The running program had made no call in between. Every call then ended
`unavailable`, and the program did not exit, so its unit never restarted it. A restart by hand booted at once, with nothing lost.

**Cause.** An instance learns of a move only from the old cell's answer to a call. Its manifest names no other cell, and only the old cell can attest where the volume went.

**Fix.** `cell give-up` refuses while a volume that had an owner when it left has been neither booted nor written since, and lists each with its machine.
The old cell's redirect has the counter at which the volume left, so any higher one shows that its program has followed.

**The cell now tells its programs.** Once it is cordoned and has no live volume, its nodes set one bit in the term of their routing hints, which the relays of every release pass to all clients.
An instance that sees it asks for its head, gets the attested redirect and follows it. The hint is trusted for nothing, and shares the limit on looks with hints of recoveries.
The test is `an_idle_program_follows_its_volume_out_of_a_drained_cell`.

**Cost.** At the end of a drain, all idle programs of the cell make their handshakes at once. Agents pace those as in a boot storm. It was not measured.

**What remains.** A program of 0.5 or earlier, one that is paused or cut off until the cell has stopped, and one whose old cell dies after a move by name. A hint for every move would have all of a cell's
idle programs ask each time, and relays would take the changing term for a recovery and resend what is under way. A heartbeat only shortens the window, and idle programs send nothing by design.

**Such a program now exits once the cell is given up.** A relay that lacks a cell passes its hellos and queries to another. That cell's answer is a [dead end](../dead-ends.md), and after 25 s
of silence the program exits with code 3, so that its unit starts it with the new manifest. The same ends a program whose volume has passed through a cell that its agent lacks.
The test is `a_program_that_missed_its_move_exits_once_the_old_cell_is_given_up`. The cost is that a config which lacks a cell for over 25 s now restarts that cell's busy programs.

**Why it cannot follow without the old cell.** Take two histories. In one, the volume moved from A to B, and A stopped. In the other, it moved to B and back while the program was idle, B was then broken into, and A is only cut off.
B can show the same in both, the operator's order and A's signed batch included, since it did receive them. A program that follows in the first is captured in the second, and its volume forks.
Only A's fresh word tells them apart. And while A is in the config, its silence is that of any outage, after which a program must go on.

**Rejected, on paper.** Ending a program after a long silence, so that its unit starts it with the new manifest. It cannot tell this from an outage, after which it is promised to go on.
Asking the other cells lets a compromised one capture it, as the model's `ProgramAsksAnyCell` shows.

**Tests.** `known_issue_an_idle_program_follows_its_volume_though_the_old_cell_has_stopped` shows what remains. The check has `cells_are_rebalanced_drained_and_retired_and_an_idle_program_is_not_stranded` in `crates/cli/tests/cluster/runbooks.rs`, and the first in `placement/retiring.rs`.

**What the tester of that work tried, before any later mending.** Idle programs followed a retirement through relays of 0.5, two drains in a row, a drain during their agent's outage, and one into a paused cell. An idle clone stayed fenced.
But a drain into a cell that the host cannot reach now strands them even if it is undone (X295).

**What the tester of its fix in 0.8 tried.** Owners and a standby outlasted 42 s of a stopped or paused cell beside a recovered one, also with a restarted agent and with one of 0.7.
