# Under `rollout 2> /dev/null`, Ctrl-C frees the lock beside `su -c`

Status: fixed

Found by: the tester of the mends to left directories and hooks.

**How it showed.** The next rollout stopped a second seat of three, and a write failed.

**Cause.** The watcher has no output to compare.

**Fix.** The watcher [owns the hook's output](../judging-a-rollout.md), which is a pipe. After a failure it keeps the lock until that pipe ends. Another user's process is never a daemon.

**Tests.** `it_does_so_though_the_rollouts_own_output_is_discarded` and `another_users_command_is_no_daemon_whatever_its_output`, in `crates/cli/tests/cluster/placement/rolling.rs`.

**Cost.** A hook's output is no longer a terminal. The watcher stays, without the lock, while anything that a successful hook has left can print. A command of the operator's own user with its own session, input and output cannot be told from a daemon, and is not waited for.
