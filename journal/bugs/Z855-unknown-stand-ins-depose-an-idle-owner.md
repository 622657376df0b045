# Two stand-ins that an idle owner has not heard of let a standby depose it

Status: fixed, and never released
Found by: the author of the fix for [Z813](Z813-empty-records-cost-an-idle-volume-its-data.md), in the model

**How it shows.** The owner reaches every home. Two spares that it cannot reach stand in, for any reason. They miss the owner, and a standby that reaches
both takes over. Nothing is lost. In the model, each spare is also cut off from its own zone's home. On real processes, a slow restart of those homes
was enough, with only the owner's two links cut: see [Z881](Z881-spares-that-outstay-their-homes-restart-depose-an-idle-owner.md).
The model counts 30,468 of 1,923,312 cases. It gives the head to stand-ins that reach no holder too, which overstates them.

**Cause.** The owner takes those spares for empty, and so writes no empty records.

**Fix.** The owner sends [pulses](../pulses.md) whenever it misses any stores in two zones. They cost a recovery nothing, so they need no rationing.

**Test.** The model's `no_well_owner_is_deposed_and_no_volume_is_stuck`. Its `each_rule_is_needed` has the old rule as `OwnerIgnoresUnknownStandIns`.

**Cost.** An advance each 750 ms for each idle volume beside two stopped spares.

**What its tester tried.** Idle and seldom-writing owners beside a stand-in went through random cuts, killed nodes and moves between cells. A link that came back for a moment (Z1020) and a hung tunnel (Z1023) each let a standby depose the owner; otherwise it kept its place, and was replaced about a second after it was killed.
