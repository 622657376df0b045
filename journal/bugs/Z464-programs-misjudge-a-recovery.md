# After a recovery, some programs never exit, and others exit needlessly

Status: open
Found by: a tester of the core

**How it shows.** A program whose key is newer than the recovery's runs on, and each call blames the majority. So does one that has been idle since
its move, if the new cell demands new manifests. One that has been idle since it left a cell exits when that cell is recovered.

**Cause.** `RecoveryWatch::shows_recovery` drops an older key's activation in silence. `BareInstance::handshake_done` drops `NeedsNewManifest` for an
owner that is not renewing. `Renewal::hear` answers `Recovered` to a record that still names the program.

**The fix to try.** Give calls `Stall::OlderKey`. Let an error that a verified activation proves end an owner. Have idle owners follow every move.

**Tests.** `known_issue_a_running_program_learns_of_a_recovery_under_an_older_key`,
`known_issue_an_owner_that_has_been_idle_since_its_move_learns_that_it_needs_a_new_manifest` and
`known_issue_an_idle_owner_carries_on_when_the_cell_that_it_has_left_is_recovered`.
