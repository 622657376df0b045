# A mount point that the service may not read keeps a seat down after the unmount

Status: fixed
Found by: the tester of the fix of X313, which caused it

**How it shows.** The launch is refused with the advice to unmount a disk that is gone.

**Cause.** The supervisor cannot tell a closed mount point from a closed disk.

**Fix.** The refusal stays. It and the manual say to remove the mount point. Only words changed, so it has no test.
