# `rollout` passed a canary whose nodes all kept crashing

Status: fixed
Found by: the tester of recovery

**How it showed.** The canary's three nodes crashed together three times in the soak. The release went to the other cell, and the command exited 0.

**Cause.** It knew a restart only by a new member, and nodes that crash together resume as the same members.

**Fix.** [It judges by launches](../judging-a-rollout.md), and looks at the canary again before each further cell.

**Test.** `a_canary_whose_nodes_crash_together_and_resume_stops_the_rollout`, in `crates/cli/tests/cluster/placement/rolling.rs`.

**Cost.** It must reach every node, and not only a majority.
