# SIGTERM to a rollout's process group frees its lock beside a hook's command

Status: fixed

Found by: the tester of the last mends. Release 0.5 has it.

**How it shows.** The hook runs `timeout`, which has a group of its own. After `kill %1`, the next rollout stops a second seat, and a write
fails.

**Cause.** The hook's watcher outlasts SIGINT, SIGQUIT and SIGHUP, but not SIGTERM.

**Fix.** The watcher leaves the rollout's process group before it starts the hook, which stays there. Its list of signals is deleted, and
SIGKILL to the group is covered too.

**Test.** `no_signal_to_a_rollouts_group_frees_its_lock_beside_a_hooks_command`, in `crates/cli/tests/cluster/placement/rolling.rs`.

**Cost.** None.

**What its tester tried.** Their scripts pass, as do those of X71, X314, X340 and X341. Ctrl-C frees the lock if the hook uses `su -c`, which makes a session (X464).
