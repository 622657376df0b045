# A resumed member forgot its marks, so a recovery took an old log for whole

Status: fixed
Found by: the tester of the nodes' life cycle

**How it showed.** A voter lost power, and its witness was restarted and resumed. A recovery then took an old copy of that voter's disk with no warning. Three acked writes were lost, and an old disk of the program booted.

**Cause.** The replay for a resume threw the marks away, and the first checkpoint then replaced the log that had them.

**Fix.** The marks are part of the replay, which a resume takes apart with no field left out. They stay on even if the log does not show level 5 as committed. [Every other field](../what-a-member-knows.md) was then gone through.

**Test.** The simulator compares each resumed launch's first checkpoint with the log that it replaces (`audit_first_checkpoint`), so `hundreds_of_seeds_with_keepers_keep_every_promise_and_reach_their_hard_states` fails without the fix, in 577 of its 800 seeds.

**Cost.** None.

**What its tester tried.** It read for other ways to drop a logged mark, and found none.
