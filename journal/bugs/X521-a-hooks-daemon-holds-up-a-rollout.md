# A failed hook's `ssh-agent` holds up the next rollout

Status: fixed

Found by: the tester of the mends to left directories and hooks.

**How it showed.** The next rollout exits 3, and says how to end that. X464's fix caused it, and 0.5 does not have it.

**Cause.** The watcher takes a process whose output it cannot see for one that has the hook's.

**Fix.** That of [X522](X522-no-output-frees-the-lock.md). The end of the watcher's own pipe shows that nothing has the hook's output, so it no longer reads other processes' descriptors.

**Test.** `a_failed_hooks_daemon_that_has_closed_its_output_holds_up_no_rollout`, in `crates/cli/tests/cluster/placement/rolling.rs`, was the expected failure.

**What the tester of its fix in 0.8 tried.** A failed hook's `ssh-agent`, and a daemon that is started as the manual says, held up nothing. A daemon that keeps the hook's standard error, or is another user's, now holds the lock, as the manual implies.
