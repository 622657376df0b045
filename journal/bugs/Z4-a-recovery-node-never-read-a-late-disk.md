# A recovery node followed a disk that was mounted late, and never read it

Status: fixed

Found by: the review of release 0.6, on real processes.

**How it showed.** A recovery node started before its disk was mounted, and `recover` refused for lack of intact logs. The operator mounted the disk, and `recover` still refused.
With `--accept-damage` it passed, the activation deleted the sound log, and a deleted key signed again.

**Cause.** A node read its logs once, at its launch. It then followed its path to the new disk as any node does, and kept its old offer.

**Fix.** It starts again, and offers what it now has. See [the disk that a recovery node has now](../present-disks.md).

**Tests.** `crates/cli/tests/cluster/recovery/late_disks.rs`, the model in `crates/succession/tests/unfinished_model/late_disks.rs`, and the simulator's planted bug `UnreadLogIsIgnored`.

**Cost.** A recovery node whose disk is changed under a signed plan may void that plan.
