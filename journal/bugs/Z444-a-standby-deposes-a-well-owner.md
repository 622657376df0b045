# A standby deposes a well owner

Status: fixed
Found by: testers of the stores and of their limits, and a review of their finds

**How it showed.** The owner ended with `fenced` after a statement of 5 MB on a link of 20 Mbit/s, after a cut of 1.6 s between all hosts, or when one
of two stopped stores came back. Nothing was lost.

**Cause.** A standby took silence for proof, and never asked whether it had suffered the same fault. Beats waited behind appends on one link, and an
owner sends none while it reaches only one zone.

**Fix.** [One rule for takeovers](../takeovers.md): in doubt a standby watches the head, and the owner keeps its place by writing. For the large write,
an owner [sends small pieces and beats between them](../moving-work.md).

**Tests.** In the simulator, `a_short_cut_between_all_hosts_starts_no_takeover` and the three tests that follow it, and
`nor_does_that_of_two_whole_hosts_which_the_owner_is_slow_to_dial`. They catch the planted bugs `NoStandbysRollCall`, `StandbyForgetsItsLapse`,
`OwnersOwnStoreIsIgnored` and `StoreBlamesTheOwnerForItsOwnFault`. The large write has
`no_standby_takes_over_from_an_owner_whose_writes_each_need_seconds_of_its_links`.

**Cost.** A standby in doubt takes over after about 4.5 s, in place of 1.3.

**What failed.** The review's rule alone still deposed an owner after a cut of under a second, and after two hosts rebooted with new standbys. Both were
found by reading, and shown in the simulator. Counting appends as beats is unsafe, since an owner withholds beats on purpose.

**What its tester tried.** Idle and busy owners kept their place through cuts between all hosts of 0.7 to 15 s, partitions with a stand-in, and paused, frozen, full and dead stores, as did full volumes and open SQL transactions; 62 random networks deposed no well owner. The fix brought Z811 (a slow transaction stops the beats), Z812 (a stuck empty record stops reads) and Z813 (empty records count as proof of loss).
