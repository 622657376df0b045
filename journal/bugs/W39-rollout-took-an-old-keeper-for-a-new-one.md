# `rollout` took a keeper that had not stopped yet for its successor

Status: fixed
Found by: the tester of symptoms that users of similar systems report

**How it showed.** The keeper hook returned before it had acted, and no new keeper came. The command exited 0, with no keeper on any seat.

**Cause.** It asked only whether the node had a keeper.

**Fix.** A node names its keeper's launch and version. `rollout` waits for another launch, of the wanted version, and asks again before the exit.

**Test.** `a_keeper_is_done_only_while_the_one_that_its_hook_started_runs`, in `crates/cli/tests/cluster/placement/rolling.rs`.

**Cost.** Nodes of 0.5 cannot say, so `--keeper-hook` stops before it touches their keepers.
