# A hook that trapped its signal freed the rollout's lock

Status: fixed
Found by: the tester of the fix of X71

**How it showed.** The hook exited 1 on SIGTERM, and its command ran on beside the next rollout. A write failed.

**Cause.** The watcher stayed only if the exit status showed a signal.

**Fix.** After any failure it stays for the processes in its session.

**Test.** `nor_if_the_hook_traps_the_signal`, in `crates/cli/tests/cluster/placement/rolling.rs`.

**Cost.** A daemon that a failed hook started without `setsid` holds up the next rollout, until the operator ends the watcher.

**What its tester tried.** A signal to `rollout` alone kept the lock. It found X340 and X341.
