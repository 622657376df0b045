# A program that was idle during a move is stranded once the old cell stops

Status: open, if the old cell stops before `cell give-up` has succeeded

Found by: a tester of the operator's tools

**How it shows.** A volume was moved, its manifest was signed again, and the empty old cell was given up. The running program had made no call in between. Every call then ended
`unavailable`, and the program did not exit, so its unit never restarted it. A restart by hand booted at once, with nothing lost.

**Cause.** An instance learns of a move only from the old cell's answer to a call. Its manifest names no other cell, and only the old cell can attest where the volume went.

**Fix.** `cell give-up` refuses while a volume that had an owner when it left has been neither booted nor written since, and lists each with its machine.
The old cell's redirect has the counter at which the volume left, so any higher one shows that its program has followed.

**Not built.** The old cell would have to tell each owner unasked, which is a new message through gateways and agents. That would still miss an instance that is cut off just then.

**What remains.** An operator who stops the cell's nodes first, or wrongly says `--idle-are-stopped`, still stalls such a program until it is restarted. So does a cell that is lost.

**Rejected, on paper.** Ending a program after a long silence, so that its unit starts it with the new manifest. It cannot tell this from an outage, after which it is promised to go on.
Asking the other cells lets a compromised one capture it, as the model's `ProgramAsksAnyCell` shows.

**Tests.** `known_issue_an_idle_program_follows_its_volume_though_the_old_cell_has_stopped` shows what remains. The check has `cells_are_rebalanced_drained_and_retired_and_an_idle_program_is_not_stranded` in `crates/cli/tests/cluster/runbooks.rs`, and the first in `placement/retiring.rs`.
