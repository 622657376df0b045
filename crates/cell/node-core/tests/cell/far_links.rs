//! Slow or uneven links prolong no election and stop no voter, and a stall causes no election.

use crate::harness::Cell;
use crate::programs::claim;
use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use tallyguard_node_core::{LEVEL, PeerMessage};
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::frame::Request;
use tallyguard_protocol::ids::{Hash, MemberId};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::{Command, Record};
use tallyguard_protocol::status::{Condition, NodeStatus};
use tallyguard_protocol::testbed::authenticated;

/// Holds every message between the seats for a time.
#[derive(Default)]
struct SlowLinks(VecDeque<(u64, (u16, u16), PeerMessage)>);

impl SlowLinks {
    fn run(&mut self, cell: &mut Cell, millis: u64, delay: u64) {
        for link in (0..5).flat_map(|from| (0..5).map(move |to| (from, to))) {
            cell.held.entry(link).or_default();
        }
        for _ in 0..millis {
            cell.run(1);
            let now = cell.now.as_millis() as u64;
            for (&link, queue) in &mut cell.held {
                self.0.extend(queue.drain(..).map(|message| (now, link, message)));
            }
            while let Some((_, (from, to), message)) = self.0.pop_front_if(|it| it.0 + delay <= now)
            {
                let on = |seat| cell.nodes.iter().find(|it| it.1.seat == seat).map(|it| *it.0);
                if let (Some(from), Some(to)) = (on(from), on(to)) {
                    cell.node(to).node.receive(from, message);
                }
            }
        }
    }
}

/// Keeps each link's messages in order, and holds each for `delay` and up to `jitter` more.
struct UnevenLinks {
    delay: u64,
    jitter: u64,
    queues: BTreeMap<(u16, u16), VecDeque<(u64, PeerMessage)>>,
    submissions: usize,
}

impl UnevenLinks {
    fn new(cell: &mut Cell, delay: u64, jitter: u64) -> Self {
        cell.held
            .extend((0..5).flat_map(|from| (0..5).map(move |to| ((from, to), <_>::default()))));
        Self { delay, jitter, queues: BTreeMap::new(), submissions: 0 }
    }

    fn run(&mut self, cell: &mut Cell, millis: u64) {
        for _ in 0..millis {
            cell.run(1);
            let now = cell.now.as_millis() as u64;
            for (&link, sent) in &mut cell.held {
                let dice = BuildHasherDefault::<DefaultHasher>::new().hash_one((link, now));
                let due = now + self.delay + dice % (self.jitter + 1);
                self.queues.entry(link).or_default().extend(sent.drain(..).map(|it| (due, it)));
            }
            for (&(from, to), queue) in &mut self.queues {
                while let Some((_, message)) = queue.pop_front_if(|it| it.0 <= now) {
                    let (from, to) = (cell.on_seat(from), cell.on_seat(to));
                    self.submissions += usize::from(message.is_submission());
                    cell.node(to).node.receive(from, message);
                }
            }
        }
    }

    fn confirmed_status(&mut self, cell: &mut Cell, member: MemberId) -> NodeStatus {
        let roll_call = cell.node(member).node.call_roll();
        loop {
            match cell.node(member).node.confirmed_status(roll_call) {
                Some(status) => return status,
                None => self.run(cell, 1),
            }
        }
    }
}

fn with_followers_down(voters: u8, down: usize) -> Cell {
    let mut cell = Cell::found(voters, 0);
    cell.followers()[..down].iter().for_each(|&follower| _ = cell.kill(follower));
    cell
}

fn term(cell: &Cell) -> u64 {
    cell.nodes.values().map(|running| running.node.status().term).max().unwrap()
}

const STALLED: u64 = u32::MAX as u64;

fn pairs(members: &[MemberId]) -> Vec<(MemberId, MemberId)> {
    let all = members.iter().flat_map(|&one| members.iter().map(move |&other| (one, other)));
    all.filter(|(one, other)| one != other).collect()
}

/// Stalls every link for three seconds. As a real node does, each closes its links after one.
fn stall_until_links_close(cell: &mut Cell) {
    let mut links = SlowLinks::default();
    links.run(cell, 1000, STALLED);
    for (one, other) in pairs(&cell.members()) {
        cell.node(one).node.link_down(other);
    }
    links.run(cell, 2000, STALLED);
    cell.held.clear();
}

fn link(cell: &mut Cell, members: &[MemberId]) {
    for (one, other) in pairs(members) {
        let peer = cell.node(other).peer;
        cell.node(one).node.link_up(peer);
    }
}

/// The milliseconds until one of `voters` leads.
fn time_to_elect(cell: &mut Cell, voters: &[MemberId]) -> u64 {
    let has_elected = |_: &u64| {
        cell.run(1);
        cell.leader().is_some_and(|leader| voters.contains(&leader))
    };
    (1..5000).find(has_elected).expect("they elect one")
}

#[test]
fn a_stall_of_every_link_causes_no_election() {
    for (voters, level) in [(3, LEVEL), (5, LEVEL), (3, 5), (3, 4)] {
        let (mut cell, mut links) = (Cell::found_at(level, voters, 0), SlowLinks::default());
        let before = (term(&cell), cell.leader());
        for length in [2000, 10_000].into_iter().chain((750..1250).step_by(13)) {
            links.run(&mut cell, length, STALLED);
            links.run(&mut cell, 2000, 0);
            assert_eq!((term(&cell), cell.leader()), before, "after {length} ms");
        }
    }
}

/// TCP resends on each link in its own time, so a stall does not end on all at once.
#[test]
fn a_short_stall_that_ends_last_on_the_leaders_links_causes_no_election() {
    let stalls = [(700, 0), (700, 50), (700, 200), (700, 800), (200, 400), (400, 400)];
    for (voters, (length, late)) in
        [3, 5].into_iter().flat_map(|it| stalls.map(|stall| (it, stall)))
    {
        let (mut cell, mut links) = (Cell::found(voters, 0), SlowLinks::default());
        let (before, leader, follower) = (term(&cell), cell.leader().unwrap(), cell.followers()[0]);
        // A boot that waits for the leader is no reason either.
        let (caller, command) = (cell.caller("a"), claim(Record::UNBORN));
        cell.node(follower).node.request(authenticated(Request { caller, serial: 0, command }), ());
        links.run(&mut cell, length, STALLED);
        let seat = cell.node(leader).seat;
        let mut held = VecDeque::new();
        for _ in 0..late {
            let (leaders, others): (VecDeque<_>, _) =
                links.0.drain(..).partition(|(_, (from, to), _)| *from == seat || *to == seat);
            held.extend(leaders);
            links.0 = others;
            links.run(&mut cell, 1, 1);
        }
        held.append(&mut links.0);
        SlowLinks(held).run(&mut cell, 2000, 0);
        assert_eq!(term(&cell), before, "{voters} voters, {length} ms and {late} more");
    }
}

/// That voter has taken the stall for over by the time that the leader misses its majority.
#[test]
fn nor_does_one_after_which_the_leader_at_first_reaches_only_one_voter() {
    let (mut cell, mut links) = (Cell::found(5, 0), SlowLinks::default());
    let (before, leader, followers) = (term(&cell), cell.leader().unwrap(), cell.followers());
    links.run(&mut cell, 700, STALLED);
    cell.held.clear();
    for &late in &followers[1..] {
        let (one, other) = (cell.node(leader).seat, cell.node(late).seat);
        cell.held.extend([(one, other), (other, one)].map(|way| (way, VecDeque::new())));
    }
    cell.run(700);
    cell.held.clear();
    cell.run(2000);
    assert_eq!((term(&cell), cell.leader()), (before, Some(leader)));
}

/// The end that hears nothing then closes the link.
#[test]
fn nor_does_one_after_which_the_links_at_first_work_only_one_way() {
    for from_the_leader in [true, false] {
        let (mut cell, mut links) = (Cell::found(5, 0), SlowLinks::default());
        let (before, leader, members) = (term(&cell), cell.leader().unwrap(), cell.members());
        let (seat, followers) = (cell.node(leader).seat, cell.followers());
        links.run(&mut cell, 660, STALLED);
        cell.held.retain(|&(from, to), _| seat != if from_the_leader { from } else { to });
        cell.run(300);
        for (one, other) in pairs(&members) {
            cell.node(one).node.link_down(other);
        }
        cell.held.clear();
        link(&mut cell, &followers);
        cell.run(100);
        followers.iter().for_each(|&it| link(&mut cell, &[leader, it]));
        cell.run(2000);
        assert_eq!((term(&cell), cell.leader()), (before, Some(leader)), "{from_the_leader}");
    }
}

#[test]
fn a_leader_that_is_lost_in_a_short_stall_is_awaited_only_briefly() {
    let (mut cell, mut links) = (Cell::found(3, 0), SlowLinks::default());
    let (leader, followers) = (cell.leader().unwrap(), cell.followers());
    links.run(&mut cell, 200, STALLED);
    cell.held.clear();
    cell.node(leader).paused = true;
    assert!(time_to_elect(&mut cell, &followers) < 600);
}

/// Lost packets make such stalls all the time.
#[test]
fn short_stalls_in_a_row_excuse_a_silent_leader_only_once() {
    let (mut cell, mut links) = (Cell::found(3, 0), SlowLinks::default());
    let leader = cell.leader().unwrap();
    cell.node(leader).paused = true;
    for _ in 0..4 {
        links.run(&mut cell, 200, STALLED);
        links.run(&mut cell, 200, 0);
    }
    assert!(cell.leader().is_some());
}

#[test]
fn a_leader_whose_links_are_the_last_to_come_back_keeps_its_place_and_serves() {
    for (voters, early) in [(3, 0), (5, 0), (5, 1)] {
        let mut cell = Cell::found(voters, 0);
        let (caller, record) = cell.written_volume("a");
        let (before, leader, followers) = (term(&cell), cell.leader().unwrap(), cell.followers());
        stall_until_links_close(&mut cell);
        assert_eq!(cell.leader(), None, "nobody claims to lead without a majority");
        link(&mut cell, &followers);
        followers[..early].iter().for_each(|&it| link(&mut cell, &[leader, it]));
        cell.run(1250);
        followers[early..].iter().for_each(|&it| link(&mut cell, &[leader, it]));
        cell.run(2000);
        assert_eq!((term(&cell), cell.leader()), (before, Some(leader)));
        assert_eq!(cell.record(caller, Command::Head), record);
        cell.written_volume("b");
    }
}

#[test]
fn a_leader_that_is_lost_in_a_stall_is_replaced_and_sooner_if_its_machine_is_back() {
    for (restarts, limit) in [(false, 1600), (true, 200)] {
        let mut cell = Cell::found(3, 0);
        let (leader, followers) = (cell.leader().unwrap(), cell.followers());
        stall_until_links_close(&mut cell);
        let seat = cell.kill(leader);
        if restarts {
            cell.join(seat, 1);
        }
        link(&mut cell, &followers);
        assert!(time_to_elect(&mut cell, &followers) < limit);
    }
}

#[test]
fn a_stall_that_has_passed_shields_no_leader() {
    let mut cell = Cell::found(3, 0);
    let (leader, members, followers) = (cell.leader().unwrap(), cell.members(), cell.followers());
    stall_until_links_close(&mut cell);
    link(&mut cell, &members);
    cell.run(200);
    cell.kill(leader);
    assert!(time_to_elect(&mut cell, &followers) < 20);
}

#[test]
fn a_leader_that_alone_is_cut_off_is_replaced_at_once_and_follows_when_it_is_back() {
    let mut cell = Cell::found(3, 0);
    let (before, leader, followers) = (term(&cell), cell.leader().unwrap(), cell.followers());
    (cell.node(leader).deaf, cell.node(leader).mute) = (true, true);
    assert!(time_to_elect(&mut cell, &followers) < 160);
    let next = cell.leader();
    cell.written_volume("a");
    cell.run(3000);
    assert_eq!(cell.node(leader).node.leading_term(), None);
    (cell.node(leader).deaf, cell.node(leader).mute) = (false, false);
    cell.run(200);
    assert_eq!((term(&cell), cell.node(leader).node.status().leader), (before + 1, next));
}

/// The voter that was away saw a stall. The other saw the leader die, and may lack an entry.
#[test]
fn a_voter_that_was_cut_off_holds_up_no_election() {
    let mut cell = Cell::found(3, 0);
    let (leader, followers) = (cell.leader().unwrap(), cell.followers());
    let (away, behind) = (followers[0], followers[1]);
    cell.node(behind).deaf_to = Some(leader);
    cell.admin(leader, AdminRequest::Review { nonce: Hash([1; 32]) });
    (cell.node(away).deaf, cell.node(away).mute) = (true, true);
    cell.nodes.remove(&leader);
    cell.node(behind).node.link_down(leader);
    cell.run(1000);
    cell.node(away).node.link_down(leader);
    for (one, other) in pairs(&followers) {
        cell.node(one).node.link_down(other);
    }
    (cell.node(away).deaf, cell.node(away).mute) = (false, false);
    link(&mut cell, &followers);
    assert!(time_to_elect(&mut cell, &followers) < 200);
    assert_eq!(cell.leader(), Some(away));
}

#[test]
fn far_voters_replace_their_leader_in_one_term() {
    for (voters, delay) in [(3, 45), (5, 45), (3, 10), (3, 20), (3, 100)] {
        for moment in 0..40 {
            let (mut cell, mut links) = (Cell::found(voters, 0), SlowLinks::default());
            links.run(&mut cell, 3000 + moment, delay);
            let before = term(&cell);
            cell.kill(cell.leader().expect("it leads over slow links"));
            links.run(&mut cell, 3000, delay);
            assert_eq!(term(&cell), before + 1, "{voters} voters, {delay} ms apart, at {moment}");
            assert!(cell.leader().is_some());
        }
    }
}

/// How many submissions cross the links for ten boots through a follower, one after the other.
fn submissions_for_ten_boots(delay: u64) -> usize {
    let mut cell = Cell::found(5, 0);
    let mut links = UnevenLinks::new(&mut cell, delay, 0);
    links.run(&mut cell, 3000);
    let (follower, before) = (cell.followers()[0], links.submissions);
    for number in 0..10 {
        let (caller, command) = (cell.caller(&format!("v{number}")), claim(Record::UNBORN));
        cell.node(follower).node.request(authenticated(Request { caller, serial: 0, command }), ());
        links.run(&mut cell, 1503);
    }
    assert_eq!(cell.answers.len(), 10);
    links.submissions - before
}

#[test]
fn far_voters_take_no_submission_for_late() {
    let near = submissions_for_ten_boots(0);
    for delay in [20, 45, 100] {
        let far = submissions_for_ten_boots(delay);
        let hasty = Bug::TimeoutsIgnoreTheRoundTrip.plant(|| submissions_for_ten_boots(delay));
        assert!(far == near && hasty > 10 * near, "{delay} ms apart: {near}, {far} and {hasty}");
    }
}

fn assert_hardly_felt(mut cell: Cell, delay: u64, jitter: u64, case: &str) {
    let case = format!("{case}, {delay} ms and up to {jitter} more");
    let mut links = UnevenLinks::new(&mut cell, delay, jitter);
    links.run(&mut cell, 3000);
    let (before, members) = (term(&cell), cell.members());
    for (number, &member) in members.iter().cycle().take(40).enumerate() {
        let (caller, command) = (cell.caller(&format!("v{number}")), claim(Record::UNBORN));
        let request = authenticated(Request { caller, serial: 0, command });
        cell.node(member).node.request(request, ());
        links.run(&mut cell, 250);
    }
    links.run(&mut cell, 3000);
    // A rare heartbeat is later than any before it, and a relay then asks again.
    assert!(
        cell.answers.len() >= 39,
        "{case}: {} requests were turned away",
        40 - cell.answers.len()
    );
    assert_eq!(term(&cell), before, "{case}");
}

#[test]
fn uneven_links_hardly_turn_a_request_away_and_cause_no_election() {
    for (voters, down) in [(5, 2), (5, 1), (5, 0), (3, 1), (3, 0)] {
        for (delay, jitter) in [(40, 40), (5, 50), (0, 25), (20, 80), (100, 100)] {
            let case = format!("{down} of {voters} down");
            assert_hardly_felt(with_followers_down(voters, down), delay, jitter, &case);
        }
    }
}

/// A voter must remember how late a heartbeat can be, until the next one is that late.
#[test]
fn so_it_is_whenever_the_links_turn_uneven() {
    for (start, (delay, jitter)) in (1..9).zip([(40, 40), (5, 50)].into_iter().cycle()) {
        let mut cell = Cell::found(5, 0);
        cell.run(start * 3007);
        assert_hardly_felt(cell, delay, jitter, &format!("start {start}"));
    }
}

#[test]
fn a_majority_that_answers_a_roll_call_late_is_not_called_lost_and_gives_no_margin() {
    for (voters, down) in [(5, 2), (3, 0)] {
        let mut cell = with_followers_down(voters, down);
        let mut links = UnevenLinks::new(&mut cell, 0, 0);
        for delay in [100, 200, 300] {
            links.delay = delay;
            links.run(&mut cell, 3000);
        }
        for member in cell.members() {
            let status = links.confirmed_status(&mut cell, member);
            assert_eq!(status.condition, Condition::Open);
            assert_eq!(status.view.unwrap().failures_tolerated, 0);
        }
    }
}

#[test]
fn a_bare_majority_is_called_lost_if_one_of_it_is_not_heard() {
    let mut cell = with_followers_down(3, 1);
    let mut links = UnevenLinks::new(&mut cell, 5, 0);
    links.run(&mut cell, 1000);
    let mute = cell.followers()[0];
    cell.node(mute).mute = true;
    assert_eq!(links.confirmed_status(&mut cell, mute).condition, Condition::NoMajority);
}

/// The followers have nothing to write, so they cannot know that their disks have stalled too.
#[test]
fn a_leader_whose_disk_stalls_hands_over_only_to_a_voter_that_has_synced_since() {
    for others_stall in [true, false] {
        let mut cell = Cell::found(3, 0);
        cell.run(1000);
        let (before, leader) = (term(&cell), cell.leader().unwrap());
        cell.nodes.values_mut().for_each(|it| it.disk_stalled = others_stall);
        cell.node(leader).disk_stalled = true;
        cell.node(leader).node.set_disk_fault(Some(tallyguard_protocol::disk::DiskFault::Hung));
        cell.run(2000);
        assert_eq!(term(&cell) == before, others_stall);
    }
}

#[test]
fn a_stall_of_every_disk_keeps_a_leader_whose_disk_comes_back_last() {
    let lengths = [20, 300, 600, 950, 1100, 2000, 5000];
    for (length, late) in lengths.into_iter().flat_map(|it| [(it, 50), (it, 400)]) {
        for followers_are_ahead in [false, true] {
            let mut cell = Cell::found(3, 0);
            cell.run(1000);
            let (before, leader) = (term(&cell), cell.leader().unwrap());
            if followers_are_ahead {
                cell.node(leader).disk_stalled = true;
                cell.admin(leader, AdminRequest::Review { nonce: Hash([1; 32]) });
            }
            cell.nodes.values_mut().for_each(|it| it.disk_stalled = true);
            cell.node(leader).node.set_disk_fault(Some(tallyguard_protocol::disk::DiskFault::Hung));
            cell.run(length);
            cell.followers().into_iter().for_each(|it| cell.node(it).disk_stalled = false);
            cell.run(late);
            cell.node(leader).disk_stalled = false;
            cell.node(leader).node.set_disk_fault(None);
            cell.run(1000);
            assert_eq!(term(&cell), before, "{length} ms and {late} more, {followers_are_ahead}");
        }
    }
}
