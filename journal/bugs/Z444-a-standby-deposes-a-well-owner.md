# A standby deposes a well owner

Status: open
Found by: testers of the stores and of their limits, and a review of their finds

**How it shows.** The owner ends with `fenced` after a statement of 5 MB on a link of 20 Mbit/s, after a cut of 1.6 s between all hosts, or when one
of two stopped stores comes back. Nothing is lost.

**Cause.** A standby takes silence for proof, and never asks whether it suffered the same fault. Beats wait behind appends on one link, and an owner
sends none while it reaches only one zone.

**The fix to try.** When in doubt, the owner keeps its place by writing. A standby claims at once only if it has heard two zones' holders for the last
3 s, and otherwise first watches the head stand still for 3 s. An owner that can write but misses stores writes an empty record each second. It beats
between small pieces. A model of that rule deposed no well owner in any of 53,368 networks. Counting appends as beats is unsafe, since an owner
withholds beats on purpose.

**Tests.** `known_issue_a_short_cut_between_all_hosts_starts_no_takeover` and `known_issue_the_return_of_two_homes_stores_starts_no_takeover`. None
shows the large write.
