# A log that repeated the one before it proved no ack

Status: fixed
Found by: a second reading of the fix of [Z91](Z91-inventories-use-up-the-room-for-deletions.md). It was never released.

**How it showed.** On a full disk, twenty launches each deleted one key. The mesh was then put back to the state from which the repeated logs start, as a recovery from old logs would.
The true disk booted, with those keys alive again. It should have been refused with `mesh_behind`.

**Cause.** A launch's first log starts from the state that it claimed, and so proves that this was acked. A log that takes over a short one starts further back, and the short one is later removed.
A recovery moves the counter past every claim, so the logs' names prove nothing either.

**Fix.** The first record of such a log names the claimed write as acked. That field spans 32 bits, so the first launch after a recovery takes over no log.
If the mesh goes back to a state inside a repeated log, the boot is refused with `forked`, though `mesh_behind` would say more.

**Test.** `a_recovery_that_loses_such_launches_revives_no_key`
