# A program that was idle during a move is stranded once the old cell stops

Status: open

Found by: a tester of the operator's tools

**How it shows.** A volume was moved, its manifest was signed again, and the empty old cell was given up. The running program had made no call in between. Every call then ended
`unavailable`, and the program did not exit, so its unit never restarted it. A restart by hand booted at once, with nothing lost.

**Cause.** An instance learns of a move only from the old cell's answer to a call. Its manifest names no other cell, and only the old cell can attest where the volume went.

**What was done.** The runbook has the moved programs restarted before the old cell stops. That is a rule for operators, and no fix.

**Not built.** The old cell would have to tell each owner unasked, which is a new message through gateways and agents. That would still miss an instance that is cut off just then.

**Test.** `known_issue_a_program_that_is_idle_during_a_move_outlives_the_old_cell`, in `crates/cli/tests/cluster/runbooks.rs`, is expected to fail.
