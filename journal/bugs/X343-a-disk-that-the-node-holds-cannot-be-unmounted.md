# The advice was to unmount a disk that the node still holds

Status: fixed
Found by: the tester of the fix of X313

**How it shows.** `umount` says that the target is busy.

**Cause.** The node keeps the left directory open, to try the deletion again.

**Fix.** The manual and `status` say to stop the node first. Only words changed, so it has no test.
