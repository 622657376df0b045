//! A large round goes first to only a majority. No failure or recovery may show that.

use crate::harness::Cell;
use crate::quorum::{live, next_write};
use tallyguard_node_core::LARGE_ROUND;
use tallyguard_protocol::frame::{Answer, Caller, Request};
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::record::{Command, Record};
use tallyguard_protocol::testbed::authenticated;
use tallyguard_protocol::wire;

struct BusyCell {
    cell: Cell,
    coordinator: MemberId,
    volumes: Vec<(Caller, Record)>,
}

impl BusyCell {
    /// Its coordinator has timed every voter, and will not survey them again in the next round.
    fn new() -> Self {
        Self::with_volumes(LARGE_ROUND.usual)
    }

    fn with_volumes(count: usize) -> Self {
        let mut cell = Cell::found(5, 0);
        let volumes = (0..count).map(|it| cell.written_volume(&it.to_string())).collect();
        let mut busy = Self { coordinator: cell.followers()[0], cell, volumes };
        busy.write_all();
        busy
    }

    /// Writes every volume in one round, and returns how many of the harness's steps that took.
    fn write_all(&mut self) -> usize {
        self.cell.answers.clear();
        let mut acks = Vec::new();
        for (caller, record) in &mut self.volumes {
            let (command, written) = next_write(*record);
            let request = authenticated(Request { caller: *caller, serial: 0, command });
            self.cell.node(self.coordinator).node.request(request, ());
            *record = written;
            acks.extend(live(written));
        }
        let is_answered = |_: &usize| {
            self.cell.run(1);
            !self.cell.answers.is_empty()
        };
        let steps = (1..=20).find(is_answered).expect("it is not left to a resend");
        assert_eq!(self.cell.answers, acks);
        steps
    }

    /// The voters whose logs have the last round.
    fn holders(&self) -> Vec<MemberId> {
        let (caller, record) = self.volumes[0];
        let holds = |&voter: &MemberId| {
            let log = self.cell.log_of(voter).unwrap().unwrap();
            live(record) == Some(Answer::VolumeState(log.volume_state(caller.volume)))
        };
        self.cell.members().into_iter().filter(holds).collect()
    }
}

#[test]
fn a_large_round_is_acked_by_a_majority_and_then_reaches_every_voter() {
    let mut busy = BusyCell::new();
    busy.write_all();
    assert_eq!(busy.holders().len(), 3);
    assert!(busy.holders().contains(&busy.coordinator));
    busy.cell.run(10);
    assert_eq!(busy.holders().len(), 5);

    busy.cell.run(100);
    busy.volumes.truncate(LARGE_ROUND.usual - 1);
    for _ in 0..2 {
        busy.write_all();
        assert_eq!(busy.holders().len(), 5, "a small one goes to all at once");
    }
}

#[test]
fn a_heavy_cell_sends_no_late_copies() {
    let BusyCell { mut cell, coordinator, mut volumes } = BusyCell::with_volumes(1500);
    for _ in 0..60 {
        for (caller, record) in &mut volumes {
            let command;
            (command, *record) = next_write(*record);
            let request = authenticated(Request { caller: *caller, serial: 0, command });
            cell.node(coordinator).node.request(request, ());
        }
        cell.run(1);
    }
    cell.run(20);
    assert_eq!(BusyCell { cell, coordinator, volumes }.holders().len(), 3);
}

#[test]
fn when_the_first_majority_fails_the_others_are_asked_and_then_come_first() {
    let mut busy = BusyCell::new();
    let usual = busy.write_all();
    let coordinator = busy.coordinator;
    for voter in busy.holders().into_iter().filter(|&voter| voter != coordinator) {
        busy.cell.node(voter).paused = true;
    }
    assert!(busy.write_all() > usual);
    for _ in 0..100 {
        assert!(busy.write_all() <= usual + 1);
    }
}

#[test]
fn a_recovery_with_one_holder_among_its_logs_keeps_a_large_round() {
    let mut busy = BusyCell::new();
    busy.write_all();
    let lost = busy.holders()[..2].to_vec();
    let kept = busy.cell.nodes.iter().filter(|(member, _)| !lost.contains(member));
    let seats: Vec<_> = kept.map(|(_, node)| node.seat).collect();
    busy.cell.recover(&seats).unwrap();
    for (number, (_, written)) in busy.volumes.into_iter().enumerate() {
        let found = busy.cell.record(busy.cell.caller(&number.to_string()), Command::Head);
        assert_eq!((found.counter, found.digest), (written.counter, written.digest));
    }
}

#[test]
fn a_coordinator_that_repeats_a_round_without_end_stops_no_voter_from_serving() {
    let BusyCell { mut cell, coordinator, volumes } = BusyCell::new();
    let others = Vec::from_iter(cell.members().into_iter().filter(|&it| it != coordinator));
    let from = cell.node(coordinator).seat;
    let ways = Vec::from_iter(others.iter().map(|it| (from, cell.nodes[it].seat)));
    cell.held.extend(ways.into_iter().map(|way| (way, Default::default())));
    for &(caller, record) in &volumes {
        let request = Request { caller, serial: 0, command: next_write(record).0 };
        cell.node(coordinator).node.request(authenticated(request), ());
    }
    cell.run(3);
    let sent = std::mem::take(&mut cell.held).into_values().flatten();
    let round = sent.max_by_key(|message| wire::PEER_LINK.encode(message).len()).unwrap();

    // They all come during one slow sync.
    let victim = others.into_iter().find(|&it| Some(it) != cell.leader()).unwrap();
    cell.node(victim).disk_stalled = true;
    for _ in 0..1_000_000 / LARGE_ROUND.usual {
        cell.node(victim).node.receive(coordinator, round.clone());
    }
    cell.run(30);
    let (caller, record) = cell.written_volume("another");
    let (command, written) = next_write(record);
    assert_eq!(cell.ask(victim, caller, command), live(written));
}
