# A test's deposed leader committed its entries after all

Status: fixed (in the test)
Found by: a developer, when it failed once on a busy machine

**How it showed.** `the_signers_may_drop_a_revocation_that_only_its_own_machine_shows_to_be_void` gave up waiting until the spare had the boot.

**Cause.** A cut link delivers what it holds when it heals. The test healed the leader's links as soon as it had killed it. Followers that had not yet
moved to a new term then took the revocation, which rightly shut the spare out. Pausing them during the cut gave the same failure.

**Fix.** The cut lasts until the power is cut. No limit or assertion changed.

**A second race.** It failed once more, since the plan succeeded. The plan's list of logs showed why: the node that was cut off had just lost the lead, and never logged the revocation.
At first the test built its cell again if the plan said that this node's log ended at what it had applied. A second reader found that less strict, since the code under test decided the retry.

Now the set-up reads that node's log files itself. It waits until they have one more block with as many bytes as the request, and builds the cell again, up to ten times, if none comes.
The request has 376 bytes and its frame 724, and the other frames of that time have at most 157. So `plan` runs once, and must fail. The test passed 80 of 80 runs, ten at once on four cores.

**Cost.** None.
