# Another user's command could not open a hook's output

Status: fixed

Found by: a tester of the cells and their disks.

**How it showed.** Under `sudo tallyguard rollout`, a hook ran a step as the operator, and that step wrote to `/dev/stderr`. It got "Permission denied", so the rollout stopped with one node down. Release 0.7 does not have this.

**Cause.** The fix of X522 made the hook's output a pipe, which has mode 0600. Opening `/dev/stderr` checks that mode.

**Fix.** The pipe has mode 0622. Only a process that may inspect one of its holders has a path to it.

**Test.** `another_users_command_can_open_a_hooks_output`, in `crates/cli/tests/cluster/placement/rolling.rs`, failed without the fix.

**Cost.** None.

**What its tester tried.** The first script passes, and the rollout finishes. No other route was tried.
