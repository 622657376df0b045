# A killed hook's command ran on beside the next rollout

Status: fixed
Found by: the tester of the fix of W42

**How it showed.** A hook's command stalled, and the operator killed the hook's shell. The next rollout began at once, the old command then stopped its node, and a write failed.

**Cause.** A rollout that ended in good order freed the lock for every process that shared it.

**Fix.** Each hook gets a lock of its own, which is freed only if it succeeds. Otherwise that lasts until its last process has gone.

**Test.** `nor_while_a_command_of_a_killed_hook_does`, in `crates/cli/tests/cluster/placement/rolling.rs`.

**Cost.** A daemon that a failed hook has started holds up the next rollout, if it keeps the hook's standard input.

**What its tester tried.** If the killed hook's command reads a here-document, the lock is still freed, and a write failed.

**The rest.** Each hook now runs under a watcher, which holds the lock and is the kernel's *subreaper* for it. If the hook is killed, the watcher stays until every process that it left has gone.
The test is `nor_if_that_command_has_an_input_of_its_own`. So a daemon that a killed hook had started holds up the next rollout, until the operator ends the watcher.

**Not built.** Another inherited descriptor, which `ssh`, `sudo` and Python close. A process group for the hook, which would lose the terminal and so its prompts.

**What the watcher's tester tried.** A command that read a here-document kept the lock. It found X314.
