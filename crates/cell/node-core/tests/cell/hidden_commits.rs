//! A leader that says how far it has applied, and tells nobody what, must not stop the others.

use crate::harness::Cell;
use crate::programs::claim;
use crate::quorum::{live, next_write};
use std::collections::VecDeque;
use tallyguard_node_core::PeerMessage;
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::frame::Request;
use tallyguard_protocol::ids::{Hash, MemberId};
use tallyguard_protocol::record::Record;
use tallyguard_protocol::status::SeatState;
use tallyguard_protocol::testbed::authenticated;

impl Cell {
    /// What `from` has sent `to` since the last call. More of it is held from now on.
    fn take_held(&mut self, from: MemberId, to: MemberId) -> VecDeque<PeerMessage> {
        let way = (self.node(from).seat, self.node(to).seat);
        self.held.insert(way, VecDeque::new()).unwrap_or_default()
    }

    fn pass_on(&mut self, from: MemberId, to: MemberId, most: usize) {
        for message in self.take_held(from, to).into_iter().take(most) {
            self.node(to).node.receive(from, message);
        }
    }

    /// The link of `at` to `other` breaks, with all that it had sent, and a new one is there.
    fn renew_link(&mut self, at: MemberId, other: MemberId) {
        let peer = self.node(other).peer;
        self.node(at).node.link_down(other);
        self.take_held(at, other);
        self.node(at).node.link_up(peer);
    }
}

/// The longest time, in ms, in which no well voter acks a write. The leader's host never looks
/// inside a message and reorders none. It only delays its own links and resets them.
fn longest_outage(voters: u8) -> u128 {
    let mut cell = Cell::found(voters, 0);
    let (owner, mut record) = cell.written_volume("a");
    let (hostile, well) = (cell.leader().unwrap(), cell.followers());
    let (ackers, others) = well.split_at(well.len() / 2);

    // One entry reaches a bare majority, and only the leader learns that it is committed.
    well.iter().for_each(|&voter| drop(cell.take_held(hostile, voter)));
    let before = cell.node(hostile).node.last_applied();
    cell.node(hostile).node.admin(AdminRequest::Review { nonce: Hash([1; 32]) }, 0);
    while cell.node(hostile).node.last_applied() == before {
        ackers.iter().for_each(|&voter| cell.pass_on(hostile, voter, usize::MAX));
        cell.run(1);
    }

    let (mut last_ack, mut longest) = (cell.now, 0);
    while cell.now.as_secs() < 15 {
        // The others are heard, but the answers to them will be lost with their links.
        cell.run(1);
        others.iter().for_each(|&voter| cell.pass_on(voter, hostile, usize::MAX));
        // Those that have the entry get only the first message of each link, which is a heartbeat.
        ackers.iter().for_each(|&voter| cell.renew_link(hostile, voter));
        cell.run(1);
        for &voter in ackers {
            cell.renew_link(voter, hostile);
            cell.pass_on(hostile, voter, 1);
        }
        cell.run(1);
        ackers.iter().for_each(|&voter| cell.pass_on(voter, hostile, 1));
        others.iter().for_each(|&voter| cell.renew_link(hostile, voter));

        let (command, written) = next_write(record);
        cell.answers.clear();
        for &voter in &well {
            let request = authenticated(Request { caller: owner, serial: 0, command });
            cell.node(voter).node.request(request, ());
        }
        cell.run(22);
        if cell.answers.iter().any(|&answer| Some(answer) == live(written)) {
            (last_ack, record.counter) = (cell.now, written.counter);
        }
        longest = longest.max((cell.now - last_ack).as_millis());

        // They change to the next link once it has a heartbeat of Raft's waiting.
        for &voter in others {
            cell.renew_link(voter, hostile);
            cell.pass_on(hostile, voter, usize::MAX);
        }
    }
    longest
}

#[test]
fn a_leader_that_hides_a_commit_stops_no_write_through_the_other_voters() {
    let outages = [3, 5, 7].map(longest_outage);
    assert!(outages.iter().all(|&it| it < 1000), "no write was acked for {outages:?} ms");
}

/// The same host, in a cell where nothing boots. Its node hears of the joiner and proposes to admit
/// it, but each link is reset before it has carried an entry. Three of five voters are well.
#[test]
fn a_leader_that_passes_on_only_heartbeats_keeps_no_seat_empty() {
    let mut cell = Cell::found(5, 0);
    let hostile = cell.leader().unwrap();
    let seat = cell.kill(cell.followers()[0]);
    let well = cell.followers();
    well.iter().for_each(|&voter| drop(cell.take_held(hostile, voter)));
    let joiner = cell.join(seat, 1);
    cell.run(5);
    for &voter in well.iter().cycle().take(3000) {
        cell.renew_link(hostile, voter);
        cell.take_held(voter, hostile);
        cell.run(21);
        cell.renew_link(voter, hostile);
        cell.pass_on(hostile, voter, usize::MAX);
        let way = (cell.node(voter).seat, cell.node(hostile).seat);
        cell.held.remove(&way);
        cell.run(1);
    }
    assert!(cell.node(joiner).node.has_a_vote(), "the seat is still empty after a minute");
}

/// A voter has the other's pre-vote and begins a new term, but the old leader commits once more.
#[test]
fn a_voter_whose_term_has_run_ahead_still_gets_committed_entries_from_its_peers() {
    let mut cell = Cell::found(3, 0);
    let (hostile, followers) = (cell.leader().unwrap(), cell.followers());
    let (ahead, other) = (followers[0], followers[1]);
    let term = cell.node(ahead).node.status().term;
    followers.iter().for_each(|&voter| drop(cell.take_held(hostile, voter)));
    followers.iter().for_each(|&voter| cell.renew_link(voter, hostile));
    while cell.node(ahead).node.status().term == term {
        cell.pass_on(ahead, other, usize::MAX);
        cell.run(1);
    }
    let before = cell.node(ahead).node.last_applied();
    cell.node(hostile).node.admin(AdminRequest::Review { nonce: Hash([1; 32]) }, 0);
    while cell.node(other).node.last_applied() == before {
        cell.pass_on(hostile, other, usize::MAX);
        cell.pass_on(other, hostile, usize::MAX);
        cell.run(1);
    }
    // Its request for a vote is lost.
    let way = (cell.node(ahead).seat, cell.node(other).seat);
    cell.held.remove(&way);
    cell.run(15);
    assert_eq!(cell.node(other).node.status().term, term, "no election has helped");
    assert_eq!(cell.node(ahead).node.last_applied(), cell.node(other).node.last_applied());
}

/// The host's slow clock keeps its node from saying that the disk has stalled.
#[test]
fn a_stalled_disk_that_its_node_does_not_report_keeps_no_seat_empty() {
    for leads in [true, false] {
        let mut cell = Cell::found(5, 0);
        let followers = cell.followers();
        let hostile = if leads { cell.leader().unwrap() } else { followers[1] };
        cell.node(hostile).disk_stalled = true;
        cell.node(hostile).slowed_since = Some(cell.now);
        let seat = cell.kill(followers[0]);
        let joiner = cell.join(seat, 1);
        cell.run(800);
        assert!(cell.node(joiner).node.has_a_vote(), "leads: {leads}");
        cell.run(1000);
        assert_eq!(cell.node(joiner).node.status().state, SeatState::Voter, "leads: {leads}");
    }
}

/// Of five voters, the leader and another are lost. The first that it returns has a link to each of
/// the other two, which have none between them. Two second launches are linked like this.
fn split_round_a_middle(cell: &mut Cell, is_short: bool) -> [MemberId; 3] {
    let old = cell.leader().unwrap();
    let [left, right, middle, lost] = cell.followers().try_into().unwrap();
    let ways =
        [(old, middle), (old, lost), (left, old), (right, old), (left, right), (right, left)];
    ways.into_iter().for_each(|(from, to)| _ = cell.take_held(from, to));
    if is_short {
        let (caller, command) = (cell.caller("v"), claim(Record::UNBORN));
        cell.node(old).node.request(authenticated(Request { caller, serial: 0, command }), ());
    }
    cell.run(10);
    cell.kill(old);
    cell.kill(lost);
    [middle, left, right]
}

/// Each of the others lacks a vote, and neither votes for a shorter log.
#[test]
fn a_voter_with_a_short_log_comes_to_lead_if_it_alone_reaches_a_majority() {
    for is_short in [false, true] {
        let mut cell = Cell::found(5, 0);
        let [middle, ..] = split_round_a_middle(&mut cell, is_short);
        cell.run(10_000);
        assert_eq!(cell.leader(), Some(middle), "with a short log: {is_short}");
        cell.written_volume("a");
    }
}

/// Its winner could commit nothing, so no host may bring it about while others could still win.
#[test]
fn fast_clocks_bring_about_no_early_election_by_ballots_that_are_passed_on() {
    let mut cell = Cell::found(5, 0);
    let [middle, left, right] = split_round_a_middle(&mut cell, true);
    let term = cell.node(right).node.status().term;
    [middle, left].into_iter().for_each(|it| cell.node(it).clock_rate = 4);
    cell.run(1900);
    assert_eq!(cell.node(left).node.status().term, term);
}

#[test]
fn voters_of_release_0_7_are_sent_no_ballot_to_pass_on() {
    let mut cell = Cell::found_at(7, 5, 0);
    let [middle, left, _] = split_round_a_middle(&mut cell, true);
    cell.take_held(left, middle);
    for _ in 0..500 {
        assert!(cell.held.values().flatten().all(|message| message.level() <= 7));
        cell.pass_on(left, middle, usize::MAX);
        cell.run(10);
    }
}
