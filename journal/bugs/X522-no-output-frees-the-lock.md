# Under `rollout 2> /dev/null`, Ctrl-C frees the lock beside `su -c`

Status: fixed

Found by: the tester of the mends to left directories and hooks.

**How it showed.** The next rollout stopped a second seat of three, and a write failed.

**Cause.** The watcher has no output to compare.

**Fix.** The watcher gives the hook a pipe of its own for its output, and copies that to standard error. A failed hook is at work until that pipe has ended, and all that it has left has another session and the same user.
This is 6dcba8b6, which was taken out of release 0.6 only because no tester had tried it.

**Test.** `it_does_so_though_the_rollouts_own_output_is_discarded`, in `crates/cli/tests/cluster/placement/rolling.rs`, was the expected failure.

**Cost.** A hook's output is never a terminal, though it can still prompt through `/dev/tty`. The watcher stays for as long as any process keeps that output, but after a success it holds no lock.

**What the tester of its fix in 0.8 tried.** The lock outlasted Ctrl-C and a hang-up beside `su -c`, with the output on a terminal, in `tee`, in the hook's own file or discarded; prompts, `stty tostop`, 300 MB of output and a closed or full output all worked. Another user's command can no longer open `/dev/stderr` (Z1040).
