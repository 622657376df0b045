# Killed launches left empty files for ever

Status: fixed

Found by: a tester of release 0.6.

**How it showed.** Launches that were killed just after a deletion each left an empty checkpoint.

**Cause.** A volume removed only files whose header opened with its key, in case another volume shared the directory.

**Fix.** An empty file holds nobody's data. A volume that has a state removes those of earlier epochs before its first write. Another volume that has just made one there would have stopped at this one's files anyway.

**Tests.** `the_next_launch_removes_strays_and_the_segments_of_dead_readers`.
