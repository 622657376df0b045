# Ctrl-C at `rollout` frees its lock beside a hook's background command

Status: fixed
Found by: the tester of the fix of X314

**How it shows.** A script's background command ignores SIGINT, and goes on beside the next rollout. A write failed.

**Cause.** The signal goes to the whole group, and ends the watcher.

**Fix.** The watcher first ignored three signals, and now has a process group of its own ([X371](X371-sigterm-to-a-rollouts-group-frees-its-lock.md)). The test is `no_signal_to_a_rollouts_group_frees_its_lock_beside_a_hooks_command`, in `crates/cli/tests/cluster/placement/rolling.rs`.

**What its tester tried.** The first script, which passes, and other signals and hooks, which showed X370 and X371.
