# Under a hidden quota, a load on slow syncs is refused early

Status: open
Found by: the fixer of [Z273](Z273-a-large-sql-load-is-slow-on-slow-syncs.md), whose fix causes it

**How it shows.** On Btrfs with a quota of 700 MiB and syncs of 0.2 s, a load of random keys was `too_large` at 360 MB. It still was 20 s after half of the keys had been deleted, while merges went on slowly.
Deletions were taken, and nothing was lost. The run ended before it showed how much room came back. Before that fix, the same load had reached no limit after 280 s.

**Cause.** The disk reported 8 GiB, so the volume made segments of 48 MiB. The reserve holds the largest segment of each run, which came to 260 MiB before the quota showed.

**What was tried.** Holding the reserve for the next two segments in advance did not move the limit.

**The fix to try.** Bound the sum of the runs' long segments by a share of the volume's data. Have a tight volume rewrite a long segment that it would otherwise move whole. Find out why a refusal beside those merges is not `unavailable`.

**Test.** `known_issue_slow_syncs_cost_no_room_under_a_hidden_quota`.
