# The advice for an undone move was wrong if each disk had its own record

Status: fixed, and [the record of disks has since been deleted](../marks.md), with this bug's test

Found by: two testers of the fix of L85

**How it showed.** The error and the manual said that the old disk would be taken once the new one had shown no log. With a record on each disk it stayed refused.

**Cause.** A start on the new disk changes only that disk's record.

**Fix.** Both now say to delete the old disk's record in that case. The manual also says that a checkpoint which was damaged later looks like a torn one.

**Test.** None is new, since only words changed.

**Cost.** None.

**Later.** Both pieces of advice could lose acked writes. M41 and M43 replace them.
