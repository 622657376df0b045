# After a recovery, some programs never exit, and others exit needlessly

Status: fixed
Found by: a tester of the core

**How it shows.** A program whose key is newer than the recovery's runs on, and each call blames the majority. So does one that has been idle since
its move, if the new cell demands new manifests. One that has been idle since it left a cell exits when that cell is recovered.

**Cause.** `RecoveryWatch::shows_recovery` drops an older key's activation in silence. `BareInstance::handshake_done` drops `NeedsNewManifest` for an
owner that is not renewing. `Renewal::hear` answers `Recovered` to a record that still names the program.

**Fix of the first two.** A recovery that the manifest may not follow is a [dead end](../dead-ends.md). An owner or a standby that is shown one asks its cell, and exits
with code 3 if that stays silent for its timeout. So a retired key still stops no program whose cell answers.

**Fix of the third.** A renewal is called off if another cell than the recovered one answers with a record that names this launch. The owner is then just where a plain
redirect would have left it. The stores are told of a recovery only once the record has been heard, or the storage is busy, so there is nothing to undo.

**What still exits.** An owner whose storage is at work when the news comes, since it may have dropped an append or sealed a proof out of turn. And a program that keeps its own files.

**Rejected, on paper.** Naming the older key in each call's error and running on: a program that waits in `ended` would never hear. Ending at once: a retired key could then stop any program.
Believing a record with an owner in the recovered cell itself: a resend below level 8 puts back an owner that may have been fenced.

**Tests.** `a_running_program_learns_of_a_recovery_under_an_older_key`, `an_owner_that_has_been_idle_since_its_move_learns_that_it_needs_a_new_manifest` and
`an_idle_owner_carries_on_when_the_cell_that_it_has_left_is_recovered` on real processes, and the last three in `crates/program/sdk/tests/volume/moves.rs`.

**Cost.** During an outage that outlasts the timeout, a host with a retired key can make its programs exit. It could kill them anyway.

**What its tester tried.** In those runs no busy or idle owner exited, and all 74 replaced owners were told `fenced`.
