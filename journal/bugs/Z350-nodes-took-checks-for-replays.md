# Nodes took each check of the owner for a replay

Status: fixed
Found by: a trial of the mount's waits, in which every setting gave about 1,800 checks a second. It was never released.

**How it showed.** Under `pgbench -S`, two checks at once each took twice as long as one. With every thread polling, a lone check took 0.13 ms, but under that load the mean was 0.55 ms and a reply waited 2 ms.

**Cause.** A check's serial counted down from the channel's first, so that the two could not meet. But a node remembers each launch's highest serial and the 64 below it, and takes any other for a replay.
Each of its doors lets 64 of those pass in 100 ms, and then four for each machine and link. The relay sent the rest to another voter, or again later.
So all the mounted programs of a cell shared that ration, and used up what other programs need for their honest repeats. No answer was wrong.

**Fix.** A check takes the next unused serial, and the channel's next request jumps over it, as it does for a date. The channel must not take a check's answer for its own, since a later read could rest on it.

**Tests.** `checks_and_writes_count_up_together_and_each_is_sent_once`, and `the_answer_to_a_check_confirms_no_later_read` with the planted `CheckConfirmsALaterRead`.
The simulator catches that bug too, but only after minutes, so its tests leave it out.
