# After a recovery, some programs never exit, and others exit needlessly

Status: open
Found by: a tester of the core

**How it shows.** A program whose key is newer than the recovery's runs on, and each call blames the majority. So does one that has been idle since
its move, if the new cell demands new manifests. One that has been idle since it left a cell exits when that cell is recovered.

**Cause.** `RecoveryWatch::shows_recovery` drops an older key's activation in silence. `BareInstance::handshake_done` drops `NeedsNewManifest` for an
owner that is not renewing. `Renewal::hear` answers `Recovered` to a record that still names the program.

**The fix to try.** Give calls `Stall::OlderKey`. Let an error that a verified activation proves end an owner. Have idle owners follow every move.

**Tests.** None yet.
