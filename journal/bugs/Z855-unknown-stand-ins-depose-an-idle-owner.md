# Two stand-ins that an idle owner has not heard of let a standby depose it

Status: open
Found by: the author of the fix for [Z813](Z813-empty-records-cost-an-idle-volume-its-data.md), in the model

**How it shows.** The owner reaches every home. Two spares each lose their links to the owner and to their own zone's home, but reach another holder. They
stand in and miss the owner, and a standby that reaches both takes over. Nothing is lost. It has not been shown on real processes.
The model counts 30,468 of 1,923,312 cases. That is an upper bound, since it gives the head to stand-ins that reach no holder too.

**Cause.** The owner takes those spares for empty, and so writes no empty records.

**Why it stays.** To write whenever two spares are away prevents it, but then a recovery from old logs can stop an idle volume for good, which is worse.
A whole fix for Z813 would allow that again. So would a word from a holder to the owner, that a spare has fetched the head.

**Test.** `known_issue_two_spares_that_stand_in_unknown_to_an_idle_owner_do_not_depose_it`, in the model of takeovers.
