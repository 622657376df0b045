# No standby takes over after some moves

Status: open
Found by: a tester of the core

**How it shows.** A volume moved to a cell that had once been recovered. With its owner's host and one spare down, no launch could boot. And after a
cell was drained and stopped, standbys still said that they were ready, and never took over.

**Cause.** `RecoveredHeads::judge` takes any counter from below the cell's generation for a recovered head, which needs two whole zones.
`Instance::look_for_move` acts only for an owner.

**The fix to try.** Have the record say that a recovery has touched it, until the next claim. Have `look_for_move` wake a dormant standby too.

**Tests.** `known_issue_a_waiting_standby_looks_for_its_volume_when_its_cell_is_drained` and
`known_issue_a_move_to_a_cell_that_was_once_recovered_makes_no_boot_need_two_whole_zones`.
