# A change of voters waited out an outage, and closed the cell at its end

Status: fixed
Found by: a tester of the core, with real processes

**How it showed.** Of three voters, two could not sync, or one could not and one had stopped. A spare restarted meanwhile. When the disks
were mended the cell closed, though a majority of its voters had never stopped. If two spares' machines were lost instead, a recovery
refused for too few logs, with every voter's memory in hand. Release 0.3 does the same.

**Cause.** A node with a failed disk still sends heartbeats and opinions. So after 3 s the leader proposed `EnterJoint` with the spares,
and that entry waited in the log for the whole outage. It then gave votes to launches that had long ended.

**Fix.** The leader first commits an empty entry, and then chooses the voters afresh (`sync_probe.rs`). In an outage only that entry
waits. A voter may have synced it long before it commits, and failed since, so the leader also wants a majority's last word to be that
they sync. Without that word it takes three probes in a row. None of this reads a clock.

**Tests.** `spares_that_restart_while_a_majority_cannot_sync_do_not_close_the_cell` in `lab/sim/src/tests/bad_disks.rs`, for 32
pairs of faults and gaps. With the old rule planted, the cell closes. Other tests there have spares take over from a majority that is very slow,
and find no spare among the voters in any log after a power cut during the outage.

Two tests in `crates/mesh/tests/cell` changed. `a_leader_of_the_last_release_is_sent_no_hints` asked the leader for the cell's health before
the joiner's next heartbeat. Started 15 ms later, it failed on the old rule too. The fast clock in `given_votes.rs` now lets the probe
commit, and ends at three moments, so it still shows the known issue below level 4. The simulator's fast clock ended too soon for the probe, so a
second ploy holds the victim back until it commits, and catches the planted leader that alone judges the voters.

**Cost.** Each change of voters, a restart's too, takes one more commit, rounded up to a tick of 10 ms. No format changes. A leader of
an older release still has the old rule.

**What is left.** A majority that fails within a tick and a commit of the probe still leaves the change waiting. Some such window is
in any change of members. Since J84 the voters that stay are a majority of the new set, so the wait alone breaks no promise:
`nor_do_they_if_a_majority_cannot_sync_from_just_after_the_probe` restarts the spares during it, and the cell comes back. J84 has the case of very slow disks, and J83 a bug that the probe brought.

**Rejected, on paper.**

- Heartbeats alone. A hung disk shows in them after 1 to 2 s, and a change could be proposed in that time. And disks that take over a
  second always say that they do not sync, so no spare would ever have relieved them.
- Asking that a majority keeps up. That reads the leader's clock, so its host could have kept a seat empty.

## The change that gave votes to dead spares

**How it showed.** The tester of the operator's tools needed no slow disk. One voter of three and both spares were lost with their disks, and `order voters 5` came just after. The leader gave
the dead spares votes, and the cell closed. Two sound logs held every write, and no flag made a plan.

**Cause.** Only the old voters had to sync the probe, and a plan needed the logs of a majority of both sets.

**Fix.** The leader proposes a change only once a majority of the new set has synced the probe too. And a log that ends in joint consensus is offered with only its old voters. Until `LeaveJoint` commits,
every ack and commit takes a majority of them, and so does that entry. So if the best of their logs lacks it, the new set never decided anything alone. The successor starts with the old number of voters, and then makes the change again.

**A wrong guess.** We had left this unbuilt, since an offer lists the same two sets whether or not its tail holds `LeaveJoint`, and we took that to need a new signed field. But the node that reads the log knows, and can just leave a set out.
No format changes, and nor does any rule of the founders or signers.

**Tests.** `log_choice_model` runs the rule, and has a new property: any two old voters make a plan until the change has ended in one of their logs. It catches the planted bug of leaving the new set out after `LeaveJoint` too.
In `lab/sim/src/operator/sequences.rs`, `most_of_the_new_voters_lose_their_disks_as_the_change_begins` and `spares_that_have_just_died_get_no_votes` each fail with the old rule planted. The expected failure in
`crates/mesh/tests/cell/voter_stops.rs` is now a plain test. `a_cut_at_each_step_of_a_swap_loses_nothing` now counts the voters in the best log on the disks, since the plan no longer shows an open change.
None of 6,000 new seeds of the simulator failed, nor any of 1,000 shrunk ones.

**Cost.** A change that needs a newcomer for its majority waits for one sync of that newcomer's disk. Once `LeaveJoint` is in a log, the new voters may have acked alone, so their logs are needed, as for any voters.

**What its tester tried.** Thirty power cuts under writes, each within about 35 ms of an order for three or five voters, with two seats left out that came back at a random step. No acked write was lost.
