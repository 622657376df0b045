# `recover` discarded a signed plan that would have done

Status: fixed

Found by: a tester of recoveries.

**How it showed.** With `--without` for a seat that had been removed earlier, each run replaced the signed plan by an unsigned one, and the cell stayed closed.
A status that took over 2 s did the same, or advised a restart of the nodes if the successor had opened. Nothing was lost.

**Cause.** The guide kept a plan only if that listed every named seat as left out, and a plan does not list a removed one. It took a slow node for one that had gone.

**Fix.** A named seat that the logs show as removed, and that neither the plan nor the config has, is passed over. Before the guide gives up a plan for want of a node, it
asks again for up to 10 s. It then drafts without writing, and keeps the saved plan if that leaves out what the new one does and its nodes have made offers. When it does replace a
signed plan, it says so. `recover plan` always drafts anew, as it is told to.

**Tests.** Those of `crates/cli/tests/cluster/recovery/kept_plans.rs`.

**Cost.** With a plan on file that must be replaced, the nodes are asked for their offers twice, and a silent machine adds 10 s.
