# Spares that restarted as they relieved slow voters closed the cell

Status: partly fixed (a voter and a spare that both stop during a change still close the cell)
Found by: a tester of the fix for J80, with real processes

**How it showed.** Two followers' syncs took 2 s. The spares restarted about 22 s later, and the cell closed, though no voter had stopped. With one
follower down, one slow and one spare, the spare could replace the slow one, and its restart closed the cell too. Release 0.3 has the same choice of voters.

**Cause.** Three probes passed, and `EnterJoint` then waited seconds for a slow disk. The new set had no majority without the spares.

**Fix.** A lost voter that the leader still hears goes only if the running voters that stay are a majority of the new set (`cheapest` in
`reconciler.rs`). So two slow followers go one after the other, and a dead one goes before a slow one. The rule only narrows the leader's choice, and
the present set always meets it.

**Test.** `spares_that_restart_as_they_relieve_slow_voters_do_not_close_the_cell` in `lab/sim/src/tests/bad_disks.rs`. With the old rule planted, the cell
closes. The new rule alone also saves a cell whose two disks hang at once, so the test that plants a leader with no probe has another case in that one's place.

**Cost.** A slow majority takes two changes to relieve. If one of three voters is dead, and the zones let the only spare replace just the slow
one, the cell stays slow until the dead one returns. No format changes.

**What is left.** A change counts on each voter that stays, until a majority has found it failing for 3 s. If one of three stops in or just before a change,
and so does the spare that is coming in, the new set has no majority, and the cell needs a recovery. No wrong state opens. A change cannot be withdrawn, so
some such window is in any change of members. The test is `known_issue_a_voter_and_a_spare_that_stop_during_a_change_of_voters_close_the_cell`.

**Narrowed again, and why the rest stays.** A majority of the new set must now sync the probe (J80), so a spare that had died before it no longer closes the cell, and the old voters' logs recover a cell that does close.
We also tried, on paper, to let the old majority alone withdraw an open change. That only moves the moment from which the new majority is needed, from `EnterJoint` to `LeaveJoint`. Every scheme has such a moment, it comes after
the last sign of life from the new voters, and they can stop in between. Two of the three new voters have then stopped, which no promise covers.

**Looked at again with [second launches](../second-launches.md).** Those help where each set's majority still exists, running or parked. So does plain parking here, if the voter or the spare gets SIGTERM or panics beside
a keeper. What is left takes two kills. The survivors cannot tell them from a cut, behind which the two are a majority of the new voters and may have left the change. So the stop stays.

**Other steps, on paper.** Say that S replaces C beside A and B, and that B and S are killed. To add S first makes four voters, of which A and C are no majority. To drop C first leaves A and B, and B's death alone closes the cell.
A step in which A and C still suffice cannot also let B and S suffice, since the two pairs share nobody. The last step must let them. So each path has a step that those two kills close, as they would the finished cell.
