//! Members that need a seat or a snapshot, and that the leader's host would keep from them.

use crate::growth::{grow, grow_until_it_votes, large_cell};
use crate::harness::Cell;
use std::collections::VecDeque;
use std::time::Duration;
use tallyguard_node_core::SNAPSHOT_WINDOW;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::order::{Action, MAX_ORDER_VOLUMES};
use tallyguard_protocol::status::SeatState;

/// How the message that asks a follower to take over is shown.
const HANDOVER: &str = "RaftMessage { kind: 8,";

impl Cell {
    /// Holds all that the two send each other.
    fn cut(&mut self, one: MemberId, other: MemberId) {
        let (one, other) = (self.node(one).seat, self.node(other).seat);
        self.held.extend([(one, other), (other, one)].map(|way| (way, VecDeque::new())));
    }

    fn restart_a_follower(&mut self) -> MemberId {
        let seat = self.kill(self.followers()[0]);
        self.join(seat, 1)
    }

    fn votes(&mut self, member: MemberId) -> bool {
        self.node(member).node.status().state == SeatState::Voter
    }

    /// Delivers what is held from one member to another, up to and with the next part of a snapshot.
    fn release_a_part(&mut self, from: MemberId, to: MemberId) {
        let way = (self.node(from).seat, self.node(to).seat);
        while let Some(message) = self.held.get_mut(&way).unwrap().pop_front() {
            let is_part = message.is_bulky();
            self.node(to).node.receive(from, message);
            if is_part {
                return;
            }
        }
    }
}

#[test]
fn a_joiner_with_no_link_to_the_leader_gets_one_snapshot_from_a_follower_as_the_log_moves_on() {
    let mut cell = large_cell(3);
    let (leader, joiner) = (cell.leader().unwrap(), cell.restart_a_follower());
    let term = cell.node(leader).node.status().term;
    cell.cut(leader, joiner);
    cell.node(joiner).time_per_part = Duration::from_millis(100);
    grow_until_it_votes(&mut cell, joiner);
    assert_eq!((cell.node(joiner).parts_sent, cell.node(leader).node.status().term), (13, term));
}

#[test]
fn a_voter_that_is_too_far_behind_for_entries_serves_again_with_no_link_to_the_leader() {
    let mut cell = large_cell(5);
    let (leader, behind) = (cell.leader().unwrap(), cell.followers()[0]);
    cell.cut(leader, behind);
    cell.node(behind).paused = true;
    let (owner, record) = cell.written_volume("claimed meanwhile");
    (0..10).for_each(|_| grow(&mut cell, 1));
    cell.node(behind).paused = false;
    cell.node(behind).parts_sent = 0;
    cell.run(400);
    assert_eq!(cell.node(behind).parts_sent, 13);
    let (advance, written) = crate::quorum::next_write(record);
    assert_eq!(cell.ask(behind, owner, advance), crate::quorum::live(written));
}

#[test]
fn a_leader_that_sends_its_snapshot_slowly_or_keeps_starting_again_is_passed_over() {
    for restarts in [false, true] {
        let mut cell = large_cell(5);
        let (leader, joiner) = (cell.leader().unwrap(), cell.restart_a_follower());
        let (way, peer) =
            ((cell.node(leader).seat, cell.node(joiner).seat), cell.node(joiner).peer);
        cell.held.insert(way, VecDeque::new());
        for step in 1..=250 {
            cell.run(10);
            if restarts || step < 10 || step % 90 == 0 {
                cell.release_a_part(leader, joiner);
            }
            if restarts && step % 12 == 0 {
                cell.held.insert(way, VecDeque::new());
                cell.node(leader).node.link_down(joiner);
                cell.node(leader).node.link_up(peer);
            }
        }
        assert!(cell.votes(joiner), "restarts: {restarts}");
    }
}

#[test]
fn a_leader_whose_clock_runs_fast_evicts_no_learner_that_the_others_wait_for() {
    let mut cell = large_cell(5);
    let (leader, joiner) = (cell.leader().unwrap(), cell.restart_a_follower());
    cell.node(joiner).time_per_part = Duration::from_millis(400);
    cell.node(leader).clock_rate = 5;
    grow_until_it_votes(&mut cell, joiner);
    assert_eq!(cell.leader(), Some(leader));
}

#[test]
fn a_leader_that_has_stalled_its_disk_and_fails_every_handover_is_replaced_in_an_idle_cell() {
    let mut cell = Cell::found(5, 0);
    let leader = cell.leader().unwrap();
    cell.node(leader).node.set_disk_fault(Some(tallyguard_protocol::disk::DiskFault::Hung));
    let (seat, followers) = (cell.node(leader).seat, cell.followers());
    let ways = Vec::from_iter(followers.iter().map(|&to| ((seat, cell.node(to).seat), to)));
    cell.held.extend(ways.iter().map(|&(way, _)| (way, VecDeque::new())));
    let mut leads_after = |millis| {
        for _ in 0..millis {
            cell.run(1);
            for (way, to) in &ways {
                let held = std::mem::take(cell.held.get_mut(way).unwrap());
                let passed = held.into_iter().filter(|it| !format!("{it:?}").contains(HANDOVER));
                passed.for_each(|message| cell.node(*to).node.receive(leader, message));
            }
        }
        cell.leader().unwrap() == leader
    };
    assert_eq!([leads_after(800), leads_after(700)], [true, false]);
}

#[test]
fn a_host_that_launches_nodes_without_end_keeps_no_other_seat_empty() {
    let mut cell = Cell::found(5, 0);
    let hostile_seat = cell.kill(cell.followers()[0]);
    let mut launches: VecDeque<_> = (0..3).map(|_| cell.join(hostile_seat, 1)).collect();
    let victim = cell.followers().into_iter().find(|member| !launches.contains(member)).unwrap();
    let seat = cell.kill(victim);
    let joiner = cell.join(seat, 1);
    for _ in 0..1000 {
        launches.iter().for_each(|&launch| cell.node(launch).deaf = true);
        cell.run(1);
        let seen = cell.view().seats[usize::from(hostile_seat)].member;
        if cell.now.as_millis().is_multiple_of(30)
            && let Some(at) = launches.iter().position(|&it| Some(it) == seen)
        {
            cell.kill(launches.remove(at).unwrap());
            launches.push_back(cell.join(hostile_seat, 1));
        }
    }
    assert!(cell.votes(joiner));
}

#[test]
fn a_host_that_launches_nodes_without_end_keeps_no_spare_from_its_dead_voters_vote() {
    let mut cell = Cell::found(3, 1);
    let spare = cell.on_seat(3);
    cell.kill(cell.on_seat(0));
    cell.run(500);
    // Each is admitted as soon as the last has been evicted, and never gets ready.
    let mut launches = VecDeque::new();
    for _ in 0..35 {
        while launches.len() < 3 {
            let launch = cell.join(0, 1);
            cell.node(launch).deaf = true;
            launches.push_back(launch);
        }
        cell.run(100);
        launches.make_contiguous().sort();
        cell.kill(launches.pop_front().unwrap());
    }
    assert!(cell.votes(spare));
}

/// No follower can help, since none has applied an entry of the new term.
#[test]
fn a_new_leader_that_needs_a_voter_far_behind_for_its_first_commit_sends_a_snapshot_when_asked() {
    let mut cell = large_cell(5);
    let (leader, followers) = (cell.leader().unwrap(), cell.followers());
    let behind = followers[0];
    cell.node(behind).paused = true;
    (0..10).for_each(|_| grow(&mut cell, 1));
    let applied = cell.node(leader).node.status().applied;
    cell.kill(leader);
    cell.kill(followers[1]);
    let running = cell.node(behind);
    (running.paused, running.parts_sent) = (false, 0);
    running.time_per_part = Duration::from_millis(10);
    while cell.node(behind).parts_sent == 0 || cell.leader().is_none() {
        cell.run(1);
    }
    cell.node(behind).lose_part(0);
    cell.run(1500);
    assert!(cell.node(behind).node.status().applied > applied);
}

/// The leader goes on thinking that it needs a snapshot, and so sends it no entries.
#[test]
fn a_learner_keeps_up_though_the_leader_is_heard_and_its_snapshot_never_arrives() {
    let mut cell = Cell::found(5, 1);
    (0..100).for_each(|_| grow(&mut cell, MAX_ORDER_VOLUMES));
    let (leader, seat) = (cell.leader().unwrap(), cell.kill(cell.on_seat(5)));
    let (spare, way) = (cell.join(seat, 1), (cell.node(leader).seat, seat));
    cell.held.insert(way, VecDeque::new());
    for millis in 0..3000 {
        if millis == 2000 {
            cell.give(Action::VolumeLimit(1 << 20));
        }
        cell.run(1);
        let held = std::mem::take(cell.held.get_mut(&way).unwrap());
        let passed = held.into_iter().filter(|message| !message.is_bulky());
        passed.for_each(|message| cell.node(spare).node.receive(leader, message));
    }
    assert_eq!(cell.node(spare).node.status().view.unwrap().volume_limit, 1 << 20);
}

#[test]
fn a_joiner_soon_takes_another_snapshot_if_its_sender_stops_halfway_at_any_level() {
    for (level, dies) in [(4, true), (4, false), (5, true), (5, false)] {
        let mut cell = Cell::found_at(level, 5, 0);
        (0..100).for_each(|_| grow(&mut cell, MAX_ORDER_VOLUMES));
        let (leader, joiner) = (cell.leader().unwrap(), cell.restart_a_follower());
        cell.node(joiner).time_per_part = Duration::from_millis(20);
        while cell.node(joiner).parts_sent <= SNAPSHOT_WINDOW {
            cell.run(1);
        }
        match dies {
            true => _ = cell.kill(leader),
            false => cell.node(leader).paused = true,
        }
        cell.run(1200);
        assert!(cell.votes(joiner), "level {level}, the leader dies: {dies}");
    }
}

/// By its own clock, its disk has not stalled for long.
#[test]
fn a_leader_that_stalls_its_disk_slows_its_clock_and_resets_links_keeps_no_seat_empty() {
    let mut cell = Cell::found(5, 0);
    let (leader, (owner, record)) = (cell.leader().unwrap(), cell.written_volume("a"));
    cell.node(leader).disk_stalled = true;
    cell.node(leader).slowed_since = Some(cell.now);
    let (joiner, peer) = (cell.restart_a_follower(), cell.node(leader).peer);
    let others = Vec::from_iter(cell.followers().into_iter().filter(|&it| it != joiner));
    for &follower in others.iter().cycle().take(8) {
        cell.run(250);
        cell.node(follower).node.link_down(leader);
        cell.node(follower).node.link_up(peer);
    }
    let (advance, written) = crate::quorum::next_write(record);
    assert_eq!(cell.ask(joiner, owner, advance), crate::quorum::live(written));
}

/// A clone that is admitted too late is evicted again, which ends it.
#[test]
fn clones_that_lose_the_race_for_a_seat_are_not_admitted_on_an_old_opinion() {
    for moment in 0..20 {
        let mut cell = Cell::found(5, 0);
        let original = cell.leader().unwrap();
        let seat = cell.node(original).seat;
        let clones = [(); 3].map(|()| cell.join(seat, 1));
        cell.run(200 + moment);
        cell.kill(original);
        cell.run(2000);
        assert!(cell.view().healthy);
        assert!(clones.iter().all(|clone| cell.nodes.contains_key(clone)), "{moment} ms");
    }
}
