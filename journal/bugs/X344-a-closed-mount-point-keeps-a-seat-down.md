# A mount point that the service may not read keeps a seat down after the unmount

Status: open, but the manual has the way out
Found by: the tester of the fix of X313, which caused it

**How it shows.** The launch is refused with the advice to unmount a disk that is gone.

**Cause.** The supervisor cannot tell a closed mount point from a closed disk.

**Done and left.** The manual says to remove that path or open it. The error should say so too. It has no test yet.
