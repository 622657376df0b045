# A stopped `rollout`'s hook ran on beside the next rollout

Status: fixed
Found by: the tester of symptoms that users of similar systems report

**How it showed.** A hook stalled, and `rollout` was stopped and run again. The old hook then stopped its node while the next seat was down, and writes failed.

**Cause.** Nothing knew of the hook once its parent had gone.

**Fix.** A hook holds its cell's lock, and every rollout waits for that. [Killing it](../judging-a-rollout.md) would not stop what it has begun on another machine.

**Test.** `no_rollout_touches_a_cell_while_a_stopped_ones_hook_still_runs`, in `crates/cli/tests/cluster/placement/rolling.rs`.

**Cost.** A hook that hangs for good must be ended by hand. The error says how to find it.
