# Two alerts forbade the restart that helps

Status: fixed
Found by: a review of K15

**How it showed.** `TallyguardDiskFault` said never to restart, which is a remedy for `old_log` and a disk that stays `hung`.
`TallyguardCoreStuck` said to wait until the cell could take a failure, which may never be so.

**Cause.** As in K15, that node is the failure.

**Fix.** The alerts and the manual say to restart it once the other voters are healthy.

**Test.** None is new: only words changed.

**Cost.** None.
