# Under a hidden quota, a load on slow syncs waits for merges early

Status: open
Found by: the fixer of [Z952](Z952-long-segments-cost-room-under-a-hidden-quota.md), of which it is the rest

**How it shows.** With a quota of 700 MiB and syncs of 0.2 s, writes were `unavailable` for 40 s at 344 MB, and then went on. With quick syncs the first such wait came at 536 MB.

**Cause.** The reserve holds each run's longest segment. A quota shows only when the reserve meets it, and the merge that gives that room back is slow on such a disk.

**The fix to try.** Let several short segments share their syncs, so that none need be long.

**Test.** `known_issue_slow_syncs_delay_no_write_under_a_hidden_quota`.
