# A vacant seat counted as a missing log

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** Five voters were recovered without two. Then one disk of the three died. Two logs held every acked
write, and the plan said "too few logs", with no way on.

**Cause.** An absent seat's vote goes to a member that never runs, and `choose_log` wanted that member's log.

**Fix.** A member whose id is the vacant one for that seat of the source's charter counts as read. It never voted, so
every majority that acked anything still meets a log that was really read. It stays in the plan's `missing`, so signed
plans redraft alike and the signers get the strict assumption. Releases 0.1 and 0.2 made the same ids.

**Rejected.** Also counting a real founder whose machine offers no log, as when it died between its offer and its first
write. That looks exactly like a voter whose disk was wiped. If A and B acked a write, A is absent and B is empty, a
refusal would become a silent rollback. No rule can tell the two apart, so that case is still refused.

The proof is two histories of voters A, B and C, with A's disk lost. In one B never wrote, so C has every acked write. In the
other A and B acked a write while C was cut off, and B's disk was wiped. The offers are the same, and a plan from C alone is
right in the first and a rollback in the second. Two of three logs are gone in both, which no promise covers.
`a_real_founder_with_no_log_cannot_count_as_vacant` has the model of logs find such a loss.

One host could bring that case about by itself below level 3, where only the leader sends the state: it cuts a founder
off, and later withholds its own log. So there `apply` asks for no confirmation until a signed review shows that every
real founder votes. One that never does can be left out, at no loss.

**Tests.** `a_disk_can_be_lost_while_an_earlier_recovery_has_left_seats_vacant` in
`crates/cli/tests/cluster/recovery/logs.rs`. In the simulator, `a_disk_is_lost_while_two_seats_are_vacant`, which has no
plan with `Bug::VacantSeatLacksItsLog`. `below_level_3_every_founder_that_offered_must_have_the_state` in
`crates/succession/tests/planning.rs`. The model of logs now has vacant seats, in `the_same_holds_with_a_vacant_seat`, and
left-out ones in every run. It found nothing new.

**Cost.** A successor of 0.1 or 0.2 that loses a founder while it opens must be planned again.

**The founder that never wrote.** A plan still cannot tell, so the cell now [vacates that seat](../unwritten-founders.md) before its activation. The
expected failure became `a_founder_that_never_wrote_is_no_missing_log_once_its_seat_is_vacated`. On real nodes the test is
`a_disk_can_be_lost_after_a_founder_has_died_before_its_first_write`.

Up to 0.7 a leader's host could skip the wait, with a fast clock, and so leave that founder its vote. The proof above then applied.

**A further attempt, on paper.** The activation could be refused as it is applied, unless every real founder has an entry of its own in the log. No leader's host could skip that. But it changes what an entry does, so it needs a new level,
and a dead founder keeps its cell at level 4. The operator's tool could wait in the leader's place, but a hostile leader could then hold up every recovery beside one dead founder. Today it costs a refusal only after a further lost disk.

**Fix in 0.8.** The wait has no time limit. A leader is an enclave, so its host can only bend its clock and cut its links, and neither now ends the wait: it proposes the activation only once each founder that votes
has said that it has written. That needs no new level. The earlier worry, that a hostile leader could hold up a recovery, weighs nothing, since its host can already drop the request.

The test is `the_leaders_host_cannot_skip_the_wait_with_a_fast_clock`, in `crates/cell/node-core/tests/cell/unwritten_founders.rs`. It loses a second disk, and recovers. It replaces the expected failure, which asked
the plan to do what the proof rules out. A cell that an earlier release activated keeps such a founder until a node joins on its seat.

**Cost.** While the leader could not hear a founder that the others could, the cell was not activated. They now [pass its word on](Z612-an-unheard-founder-holds-up-the-activation.md).

**What the tester of its fix in 0.8 tried.** The activation came beside founders that were dead (two of five), restarted, parked, or on a full disk. With a link of the leader's cut it waits as stated, also in a recovery, but the tools gave a wrong reason and no remedy (Z612).

**Read again.** We followed each way to a vote with no log, and found none. A leader has synced before it campaigns or takes a handover, and a joiner before it is ready. A later leader starts from the charter's whole list of
founders, and a founder leaves that list only by its own word or once its vote has gone in both halves of a change. What remains is a leader of an earlier release.
