# A draft of two files again acked bytes that another process had damaged

Status: fixed, by undoing its cause

Found by: a tester of the last fixes. The fix of X330 caused it.

**How it showed.** The state was acked, and the next boot was `corrupt`.

**Cause.** The second file's creation read the report of the open, so the write came in a report of its own.

**Fix.** Any open since the file was made counts again.

**Test.** The tester's script. The project's test of X303 covers only a draft of one file.

**Cost.** X330 is open again.

**What its tester tried.** The first script, which passes while fanotify has a group free.
