# Ctrl-C at `rollout` frees its lock beside a hook's background command

Status: fixed
Found by: the tester of the fix of X314

**How it shows.** A script's background command ignores SIGINT, and goes on beside the next rollout. A write failed.

**Cause.** The signal goes to the whole group, and ends the watcher.

**Fix.** The watcher outlasts SIGINT, SIGQUIT and SIGHUP. The test is `a_watcher_outlasts_ctrl_c_and_holds_no_pipe_of_the_rollout`, in `crates/cli/tests/cluster/placement/rolling.rs`.

**What its tester tried.** The first script, which passes, and other signals and hooks, which showed X370 and X371.
