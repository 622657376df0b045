# A node stays in `old_log` while a process is in the deleted directory

Status: open

Found by: the tester of the mends to left directories and hooks.

**How it showed.** A restart of the node ends it. Release 0.5 does not have it.

**Cause.** By reading, inotify reports the deletion only when the last reference goes.

**Fix.** None yet.

**Test.** None in the project. The finder's script shows it.

**Undone.** 14f66bbc has a fix and its test. It was taken out of release 0.6, since no tester had tried it.
