# Under a hidden quota, a load on slow syncs is refused early

Status: fixed
Found by: the fixer of [Z273](Z273-a-large-sql-load-is-slow-on-slow-syncs.md), whose fix causes it

**How it shows.** On Btrfs with a quota of 700 MiB and syncs of 0.2 s, a load of random keys was `too_large` at 360 MB. It still was 20 s after half of the keys had been deleted, while merges went on slowly.
Deletions were taken, and nothing was lost. The run ended before it showed how much room came back. Before that fix, the same load had reached no limit after 280 s.

**Cause.** The disk reported 8 GiB, so the volume made segments of 48 MiB. The reserve holds the largest segment of each run, which came to 260 MiB before the quota showed.

**What was tried.** Holding the reserve for the next two segments in advance did not move the limit.

**Fix.** Segments grow only once the disk has answered for a reserve that holds them. Once a volume is tight, its merges move no segment whole that has over twice the usual size, so the reserve for those comes back.
Larger segments were not undone, since Z273's load would again take 210 s.

**What was not found.** The early `too_large` did not show again, in one run before this fix and one after. In both, writes were `unavailable` from about 350 MB while the merges cut up the long segments, and then went on
past 550 MB. With quick syncs the limit was 592 MB. The likely cause of that refusal is the pause of merges that seem to lose room, since Btrfs counts freed room late. The wait is [Z1100](Z1100-long-segments-delay-writes-under-a-hidden-quota.md).

**What failed.** A compaction that was due for a single run with a long segment never came to rest, since one long value makes a segment that nothing can cut. So long segments are cut only in merges that are due anyway.

**Tests.** `a_tight_volume_gets_back_the_reserve_of_its_long_segments`, in which rising keys lose 26 of 619 values without the cutting. `slow_syncs_cost_no_room_under_a_hidden_quota` passes too, but only at its small scale.

**Cost.** A tight volume writes such segments once more, and so does one that has shrunk by over half.

**What its tester tried.** Volumes with segments of up to 48 MiB were given a small disk, with rising keys and with spread values of 1 MB, and were killed while they cut those up. They filled 86% of the disk, came to rest, took as much again after half was deleted, and lost no key. No quota was tried.
