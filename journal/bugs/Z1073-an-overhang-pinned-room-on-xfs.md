# On XFS, a segment's overhang pinned its speculative room

Status: fixed
Found by: a tester of the fix of Z932, which brought it

**How it showed.** A store's segments took 6 to 22% more than their length, for good.

**Cause.** XFS sets room aside past a growing file, and never takes it back from one that has been given room on purpose.

**Fix.** The store cuts the draft to its own length first.

**Test.** Only the tester's script shows it.

**What remains.** After `cp -a` over a segment, that same guess of XFS can look like an overhang. If a `chown -R` comes in the same minute, only the hashing in the background notices the restore.

**What its tester tried.** The first script passes: 81 MiB of segments take 82 MiB on XFS.
