# A mount at a path that a container never used ends its program

Status: open
Found by: a tester of the fixes of Z885 to Z887. The fixes of Z580 and Z885 brought it.

**How it showed.** A file system's top level had been at `/mnt` when the container launched. Long after it was unmounted, something else was mounted there, and the next write ended with `io`. A recursive bind above the path did the same.

**Cause.** Any new mount along a noted path counts as a new disk.

**Why it stays.** The tables cannot tell the first case from [Z885](Z885-only-one-of-a-directorys-paths-was-watched.md), which is worse. The second could be told by following each mount's parent, which has not been tried.

**Test.** Only the tester's script shows it.
