# After a failed hook, a pipe from `rollout` stays open

Status: fixed
Found by: the tester of the fix of X314, which caused it

**How it shows.** A hook starts a helper with `nohup`, and exits 1. `rollout 2>&1 | tee log` does not end.

**Cause.** The watcher that stays keeps its standard error.

**Fix.** It points that at `/dev/null` once the hook has started. The test is `a_watcher_that_stays_holds_no_pipe_of_the_rollout`, in `crates/cli/tests/cluster/placement/rolling.rs`.

**What its tester tried.** The first script, which passes.
