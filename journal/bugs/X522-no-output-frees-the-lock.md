# Under `rollout 2> /dev/null`, Ctrl-C frees the lock beside `su -c`

Status: open

Found by: the tester of the mends to left directories and hooks.

**How it showed.** The next rollout stopped a second seat of three, and a write failed.

**Cause.** The watcher has no output to compare.

**Fix.** None yet.

**Test.** None in the project. The finder's script shows it.

**Undone.** 6dcba8b6 has a fix and its test. It was taken out of release 0.6, since no tester had tried it.
