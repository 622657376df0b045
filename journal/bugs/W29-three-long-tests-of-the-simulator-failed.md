# Three of the simulator's long tests failed

Status: fixed
Found by: the audit of release 0.5

`so_they_do_in_thousands_of_seeds` was the test's fault. In six seeds a lying disk left a cell beyond recovery, as the story allows, and the test then asked that cell. It now passes over such a cell.

The other two passed again once other changes had shifted their timing. Both were traced at 7edf27ec, and both were old faults of the mesh. Their limits are unchanged.
The new tests are in `crates/mesh/tests/cell/hidden_commits.rs`, and depend on no seed.

## A call waited 185 ms, against a limit of 50

That was seed 31 of `at_length_hostile_hosts_find_no_harmful_delays`.

**Cause.** One of three voters got a pre-vote and began a new term. The other went back to the hostile leader, which committed one more entry with it. A voter took committed entries from a peer only in its own term.
So the first stayed behind until an election ended, which the hostile host delayed. After 200 ms it stopped serving, and it was the only node that the relays reached.

**Fix.** A voter takes committed entries of an earlier term if its log has none of a later one. Their leader's append could have come just before the term rose. The voter acks nothing, keeps its vote, and has only made its log newer.

**Test.** `a_voter_whose_term_has_run_ahead_still_gets_committed_entries_from_its_peers`.

**The model.** `lab/models/tests/committed_entries.rs` searches Raft with this rule, for three voters. With three terms and two entries it has 2.3 million states, and with three entries 10.3 million. Four terms outgrew 14 GB, with no violation until then. None loses a committed entry or has two leaders in a term,
and in some the rule overwrites an entry. It catches a voter that forgets its vote, goes back to the entries' term, or cuts a log that has them already. It has no disks and no change of voters.

## A seat was empty for 2.426 s, against 2.4

That was seed 22 of `at_length_restarts_are_not_felt`. With the shifted timing, 2 of 1,300 seeds failed, by the second cause.

**Causes.**

1. The Raft library holds a change of members as pending until the leader's own disk has it. A rejoin takes three changes, and the host stalled that disk for 600 ms at each, which is too short to be doubted for.
2. A new voter showed as `joining` for up to 3 s while another voter lacked the change and said that it synced. A slow clock keeps a node from noticing its stalled disk.

**Fix.** A change stops being pending once it is committed and applied, like any other entry. A new voter waits only 1 s, which is when a true clock calls a disk stalled. Dismissals and the deletion of old logs still wait 3 s.

**Test.** `a_stalled_disk_that_its_node_does_not_report_keeps_no_seat_empty`.

**Cost.** None was found. All eleven long tests pass. In 2,600 further seeds a seat was empty for 1.83 s at most, and in 3,932 further hostile plots a call waited 36 ms at most.

## The test of unpaced stops

`no_call_fails_and_no_program_restarts_when_every_node_stops_with_any_pacing` had also failed after shifts of timing. Of 600 seeds, six had a call that waited over 300 ms, and the three longest were traced.

The worst, 593 ms, was a split vote. [V42](V42-resumed-members-split-the-vote.md) lets a resumed member yield once, and it had spent that on a campaign with too few voters back. It may now yield again for each member that it meets for the first time.
The other two had drawn a read of the log of up to 300 ms. A third of the seeds also draw a timeout of 300 ms, so a shift of timing can still fail that test, with no fault but V42's.

**What its tester tried.** It changed members on disks with syncs of 60 to 150 ms. The new rule for committed entries was only read, and gave no lead.
