# A hook's command under `su -c` passed for a daemon

Status: fixed
Found by: the tester of the fixes to nodes

**How it showed.** After Ctrl-C the next rollout began beside it, and a write failed. X370's fix caused it.

**Cause.** `su -c` makes a session.

**Fix.** A daemon must also have let go of the hook's output.

**Test.** `a_command_with_a_session_of_its_own_does_if_it_keeps_the_hooks_output`, in `crates/cli/tests/cluster/placement/rolling.rs`.

**Cost.** A daemon whose files the watcher may not see, such as another user's, holds up the next rollout after a failed hook. A command under `su -c` with its own input and output still escapes.
