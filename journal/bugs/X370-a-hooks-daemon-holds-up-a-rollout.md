# After Ctrl-C, a daemon that the hook started holds up the next rollout

Status: fixed

Found by: the tester of the last mends

**How it shows.** The next `rollout` exits 3, and says how to find and end the process that has its lock.

**Cause.** The hook's watcher outlives the signal, and waits for every orphan, even one in a session of its own.

**Fix.** The watcher no longer reads anything into how a hook failed. It has [one rule](../judging-a-rollout.md), by which a process that has left the
hook's session is a daemon.

**Test.** `a_daemon_that_an_interrupted_hook_has_started_holds_up_no_rollout`, in `crates/cli/tests/cluster/placement/rolling.rs`.

**Cost.** A command that takes a session and an input of its own is not waited for, whatever it does.

**What its tester tried.** Their scripts pass, as do those of X71, X314, X340 and X341. Ctrl-C frees the lock if the hook uses `su -c`, which makes a session (X464).
