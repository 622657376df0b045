# A seed was refused because the store held an old state

Status: fixed
Found by: a tester of the operator's tools

**How it showed.** The old program wrote again after a first seed. The second seed said that the store already held the volume, and the launch ended `stale`.

**Cause.** The store's word was about the head that it had last read, and an owner with one copy tells it of no later one.

**Fix.** The seed is refused only if that head is no older than the directory's last write.

**Test.** `a_seed_must_fit_its_space_and_can_be_repeated_after_the_old_program_has_written`

**What failed.** Refusing only once the store's head names a group let a seed through just after the first launch, before the store had heard of that ack.

**What its tester tried.** A second seed after the old program had written again was taken, and one after the first launch was refused. Seeding old files into a wiped store did no harm.
