# A slow voter kept the cell degraded, and `status` named no seat

Status: fixed
Found by: the tester of the fixes for slow and full disks

The fix of [X391](X391-a-permit-was-granted-beside-a-slow-voter.md) caused it, and was undone. That bug's expected failure shows that permits are granted again.
