# After a recovery in the middle of a drain, `safe-to-stop` let a needed store stop

Status: fixed
Found by: a tester of the recovery fixes

**How it showed.** A drain was planned, and the cell was recovered with nothing lost. `stores safe-to-stop` agreed to stop a spare in another zone. The volume's boot then ended `unavailable` until that store was back.

**Cause.** [The fix of Z500](Z500-a-lost-drain-hid-lost-writes.md) brought it, and release 0.7 is right. The boot stopped counting a drained zone as whole. The tool had its own copy of the rule, which still did.

**Fix.** Both now ask one function, `vouching_pairs`. The tool takes the changed zones from the plan, through the function that also briefs the stores.

**Test.** `after_a_recovery_no_host_of_the_other_zones_is_safe_to_stop_while_one_zone_is_drained`

**Cost.** The tool assumes that every store knows of the plan. So it may refuse a stop that would be safe because the plan is not yet published.

**What its tester tried.** The first script passes. I read the rule that the tool and the boot now share and found no gap, but ran no other route.
