# A test's deposed leader committed its entries after all

Status: fixed (in the test)
Found by: a developer, when it failed once on a busy machine

**How it showed.** `the_signers_may_drop_a_revocation_that_only_its_own_machine_shows_to_be_void` gave up waiting until the spare had the boot.

**Cause.** A cut link delivers what it holds when it heals. The test healed the leader's links as soon as it had killed it. Followers that had not yet
moved to a new term then took the revocation, which rightly shut the spare out. Pausing them during the cut gave the same failure.

**Fix.** The cut lasts until the power is cut. No limit or assertion changed.

**A second race.** It failed once more, since the plan succeeded. The plan's list of logs showed why: the node that was cut off had just lost the lead, and never logged the revocation.
The test now builds its cell again, up to five times, if that node's log ends at what it had applied. A plan that passes over a logged revocation still fails it.

**Cost.** None.
