# After the confirmation, `--accept-damage` passes a silent seat at its first run

Status: fixed

Found by: a second reading of the fix of [Z4](Z4-a-recovery-node-never-read-a-late-disk.md), on real processes.

**How it showed.** The true disk was mounted after the holders had confirmed, under a supervisor of release 0.6, which left the node down. `recover --accept-damage` waited for its `--timeout`, warned, and activated the successor.

**Cause.** A log that is on offer must be shown once before the flag overrides it. Nothing recorded that a silence has been shown.

**Fix.** One rule covers both signs: the flag passes nothing that is news. After the confirmation, each step notes the silent seats that it names, and the flag passes only those that the last step named.
The note stops nothing, and a seat that is heard again leaves it. An objection would instead have outlasted a harmless restart of the node. Naming the seat with `--without` would need no note, but that asks for a new plan.

**Test.** `after_the_confirmation_accepted_damage_passes_only_a_silence_that_has_been_shown`, in `crates/cli/tests/cluster/recovery/late_disks.rs`.
