# A sound joiner was evicted for links that it had not made yet

Status: fixed

Found by: CI, where `the_joiner_then_the_leader_dies_throughout_a_swap` failed once with "seats [3] are down". Release 0.3 has the same rule.

**How it showed.** A restarted node ended with exit code 75 just after it had started. Its supervisor would launch it again, but that test has none.

**Cause.** One voter's link gets a node admitted. Each other voter then called the learner useless if it had no link to it, however young the learner was.
On a busy machine, a node that lost the processor for 100 ms between its first handshake and the rest was so admitted, evicted and dismissed.

**How it was traced.** CI kept no node's log, and 287 runs of that test on overloaded cores all passed. So the simulator played its sequence with random pauses of up to 150
or 600 ms. In 5 seeds of 240 a live node was dismissed, and the traces of four each showed an admission followed at once by an eviction. Holding back three of a joiner's links
then gave CI's very message on real processes, 4 times of 4. That does not prove that CI's run took this path: a stall of 10 s would end a joiner too, as the manual says.

**Fix.** A voter that has no link to a learner waits until the learner has been a member for 10 s, unless it hears another launch on that machine. No live node was dismissed
in 3,000 such seeds. The failing test is unchanged.

**Tests.** `a_joiner_whose_other_links_come_late_keeps_its_place` in `crates/mesh/tests/cell/dismissals.rs`, and
`a_joiner_whose_other_links_come_late_takes_its_seat_in_one_launch` on real processes.

**Cost.** A joiner that dies with no successor stays a member for up to 10 s. No format changed. Voters of release 0.3 keep their rule.
