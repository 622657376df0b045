# After the confirmation, `--accept-damage` passes a silent seat at its first run

Status: open

Found by: a second reading of the fix of [Z4](Z4-a-recovery-node-never-read-a-late-disk.md), on real processes.

**How it showed.** The true disk was mounted after the holders had confirmed, under a supervisor of release 0.6, which left the node down. `recover --accept-damage` waited for its `--timeout`, warned, and activated the successor.

**Cause.** A log that is on offer must be shown once before the flag overrides it. Nothing records that a silence has been shown.

**Fix.** None yet. No further write is lost, since the cell cannot go back after the confirmation, but the operator gets only a warning to keep the seat's files. An objection on file would outlast a harmless restart of the node.
