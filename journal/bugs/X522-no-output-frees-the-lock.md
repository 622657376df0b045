# Under `rollout 2> /dev/null`, Ctrl-C frees the lock beside `su -c`

Status: open

Found by: the tester of the mends to left directories and hooks.

**How it showed.** The next rollout stopped a second seat of three, and a write failed.

**Cause.** The watcher has no output to compare.

**Fix.** None yet.

**Test.** `known_issue_it_does_so_though_the_rollouts_own_output_is_discarded`.

**Undone.** 6dcba8b6 has a fix and its test. It was taken out of release 0.6, since no tester had tried it.
