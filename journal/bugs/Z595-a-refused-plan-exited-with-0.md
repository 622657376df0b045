# `stores plan` exited with 0 though silent stores had kept it from planning

Status: fixed
Found by: the tester of the recovery fixes

**How it showed.** The stores of two zones were away during `stores plan`. It warned that volumes had yet to leave an earlier group, and exited with 0. The rest of the drain's runbook then passed with the host still a home. This release's survey of the stores brought it.

**Cause.** A volume whose group could not be confirmed counted as one that lags, and `stores outdated` no longer listed it once the stores were back.

**Fix.** The command plans the other groups, and then exits with 3 and the true reason.

**Test.** `a_plan_fails_if_silent_stores_keep_it_from_replacing_a_group`

**Cost.** None. The warning before the error still counts such a volume as one that lags.

**What its tester tried.** Its script passes, and a drain with one dead host is still planned. Once no store of a replaced group answers, even one that never started, `stores plan` and the count exit 3, as the manual now says.
