# The advice was to unmount a disk that the node still holds

Status: open, but the manual has the way out
Found by: the tester of the fix of X313

**How it shows.** `umount` says that the target is busy.

**Cause.** The node keeps the left directory open, to try the deletion again.

**Done and left.** The manual now says to stop the node first. The note in `status` still has the old order. It has no test yet.
