# A founder without the secret could not answer a roll call

Status: fixed
Found by: the simulator, in two of 124,000 seeds at ab172882 (5071547, and 5038765 with shrunk limits).

**How it showed.** Just after a recovery, one founder had yet to get the cell's secret. Others died, and the rest parked. Those and the late founder were a majority,
but the cell never opened, so the roots had to sign again. It had served nobody. The window opens when the charter becomes current, and closes when the late founder's seat is vacated, after 3 s.

**Cause.** A parked member should be as good as a paused one, which would have woken and given the founder the secret. Two rules broke that. An answer to a roll call needed
the secret, and a resumed member gave nobody the secret before it had applied an entry of its own, which needed the founder's vote.

**Fix.**

- Until it has the secret, a founder signs the nonce with its launch key. The keeper counts that if the token is a node's of its lineage, and that launch votes for that machine's seat.
  It stands for an answer with no rules, which is true: the founder has applied nothing, and so is in no majority that has applied a floor.
- A member that is catching up gives the secret to a launch that votes in its newest rules and passes their floors. Those rules have all that it ever applied. Only a founder votes without the secret.

The simulator could instead have counted such a founder as lost. That would have excused a state which a design can leave.

**Tests.** `a_parked_founder_resumes_beside_one_that_has_yet_to_get_the_secret`, and for the keeper's checks
`a_founders_answer_counts_only_if_it_is_fresh_attested_and_from_that_voters_machine`. The model of roll calls has such a founder, and catches one that still signs once it has the secret.
The simulator's thief uses founders' answers too. The script fails with either half of the fix taken out.

A model that wrote none of this read it, and played it on real processes: the earlier build stayed shut, and this one opened ten times of ten with every write.
