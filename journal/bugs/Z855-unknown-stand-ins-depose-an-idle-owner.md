# Two stand-ins that an idle owner has not heard of let a standby depose it

Status: open
Found by: the author of the fix for [Z813](Z813-empty-records-cost-an-idle-volume-its-data.md), in the model

**How it shows.** The owner reaches every home. Two spares that it cannot reach stand in, for any reason. They miss the owner, and a standby that reaches
both takes over. Nothing is lost. In the model, each spare is also cut off from its own zone's home. On real processes, a slow restart of those homes
was enough, with only the owner's two links cut: see [Z881](Z881-spares-that-outstay-their-homes-restart-depose-an-idle-owner.md).
The model counts 30,468 of 1,923,312 cases. It gives the head to stand-ins that reach no holder too, which overstates them.

**Cause.** The owner takes those spares for empty, and so writes no empty records.

**Why it stays.** To write whenever two spares are away prevents it, but then a recovery from old logs can stop an idle volume for good, which is worse.
A whole fix for Z813 would allow that again. So would a word from a holder to the owner, that a spare has fetched the head.

**Test.** `known_issue_two_spares_that_stand_in_unknown_to_an_idle_owner_do_not_depose_it`, in the model of takeovers.
