# A failed hook's `ssh-agent` holds up the next rollout

Status: open

Found by: the tester of the mends to left directories and hooks.

**How it showed.** The next rollout exits 3, and says how to end that. X464's fix caused it, and 0.5 does not have it.

**Cause.** The watcher takes a process whose output it cannot see for one that has the hook's.

**Fix.** None yet. To try: a closed output is none, and a hidden one counts only if it is another user's.

**Test.** `known_issue_a_failed_hooks_daemon_that_has_closed_its_output_holds_up_no_rollout`.

**Undone.** 6dcba8b6 has a fix and its test. It was taken out of release 0.6, since no tester had tried it.
