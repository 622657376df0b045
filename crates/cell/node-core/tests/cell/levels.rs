//! Cells whose nodes run releases that read different levels.
//!
//! No cell of today's nodes is below level 4. The tests that play one check the rule of levels, or how
//! the entries of old logs are applied.

use crate::harness::{Cell, Running};
use crate::moves::{deliver, migration, move_to, offer};
use crate::programs::named;
use tallyguard_node_core::LEVEL;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::order::{Action, MovingVolume, Order, OrderRefused};
use tallyguard_protocol::record::Command;
use tallyguard_protocol::status::{Condition, OLDEST_LEVEL, SeatState};
use tallyguard_protocol::wire::Malformed;

impl Cell {
    pub fn restart_at(&mut self, seat: u16, level: u8) -> MemberId {
        self.kill(self.on_seat(seat));
        self.level = level;
        let joiner = self.join(seat, 1);
        self.run(1000);
        joiner
    }

    fn order_of_level_2(&self) -> Action {
        let volumes = vec![MovingVolume { born_in: self.rules.lineage(), name: "a".into() }];
        Action::SetProgram { volumes, program: "other".into() }
    }
}

#[test]
fn a_new_kind_of_entry_waits_for_every_voter_and_spare() {
    let mut cell = Cell::found_at(1, 3, 1);
    cell.written_volume("a");
    for seat in 0..4 {
        let (action, sequence) = (cell.order_of_level_2(), cell.view().next_order);
        let order = cell.keys.signer.sign(Order { cell: cell.charter().id(), sequence, action });
        let reply = cell.admin(cell.leader().unwrap(), AdminRequest::Order(Box::new(order)));
        assert!(matches!(&reply, AdminReply::Refused(why) if why.contains("upgrade")), "{reply:?}");
        assert_eq!((cell.view().level, cell.view().next_order), (1, sequence));
        cell.restart_at(seat, 2);
    }
    assert_eq!(cell.view().level, 2);
    cell.order(cell.order_of_level_2()).unwrap();
}

#[test]
fn a_silent_voter_holds_the_level_and_an_upgrade_can_be_undone_until_it_rises() {
    let mut cell = Cell::found_at(1, 5, 0);
    let silent = cell.on_seat(4);
    cell.node(silent).paused = true;
    (0..4).for_each(|seat| _ = cell.restart_at(seat, 2));
    assert_eq!(cell.view().level, 1);
    let downgraded = cell.restart_at(0, 1);
    assert_eq!(cell.node(downgraded).node.status().state, SeatState::Voter);
}

#[test]
fn a_joiner_below_the_level_is_not_admitted_and_says_why() {
    let mut cell = Cell::found(3, 0);
    let old = cell.restart_at(1, LEVEL - 1);
    let status = cell.node(old).node.status();
    assert_eq!((status.applied, status.condition), (0, Condition::ReleaseTooOld));
    assert!(status.readiness().unwrap_err().contains("upgrade"));

    let upgraded = cell.restart_at(1, LEVEL);
    assert_eq!(cell.node(upgraded).node.status().state, SeatState::Voter);
}

#[test]
fn a_joiner_stays_out_of_a_cell_below_the_oldest_level_and_says_why() {
    for (level, seat) in (1..OLDEST_LEVEL).flat_map(|level| [(level, 1), (level, 3)]) {
        let mut cell = Cell::found_at(level, 3, 1);
        let (caller, record) = cell.written_volume("a");
        let new = cell.restart_at(seat, LEVEL);
        cell.run(15_000);
        let (status, changes) = (cell.node(new).node.status(), changes_of_members(&mut cell));
        assert_eq!((status.applied, status.condition), (0, Condition::CellTooOld));
        assert!(status.readiness().unwrap_err().contains("run release 0.4"));
        cell.run(15_000);
        assert_eq!(changes_of_members(&mut cell), changes, "it is admitted again and again");
        assert_eq!(cell.record(caller, Command::Head).digest, record.digest);

        let old = cell.restart_at(seat, OLDEST_LEVEL);
        assert_eq!(cell.node(old).node.status().condition, Condition::Open);
    }
}

fn changes_of_members(cell: &mut Cell) -> usize {
    let log = format!("{:?}", cell.disk_of(cell.leader().unwrap()));
    let changes = log.matches("changes_members: true").count();
    assert!(changes > 0, "the spare was admitted");
    changes
}

#[test]
fn a_joiner_that_has_stayed_out_comes_in_once_the_level_has_risen() {
    let mut cell = Cell::found_at(3, 3, 1);
    let new = cell.restart_at(3, LEVEL);
    cell.order(Action::RemoveSeat(3)).unwrap();
    (0..3).for_each(|seat| _ = cell.restart_at(seat, OLDEST_LEVEL));
    cell.run(15_000);
    cell.order(Action::AddSeat(cell.rules.seats[3].clone())).unwrap();
    cell.run(1000);
    assert_eq!(cell.node(new).node.status().state, SeatState::Spare);
}

/// The old node arrives at every moment around the one at which the last upgrade completes.
#[test]
fn an_old_joiner_that_races_the_rise_either_holds_it_or_stays_out() {
    let mut levels = std::collections::BTreeSet::new();
    for delay in 0..150 {
        let mut cell = Cell::found_at(1, 3, 1);
        [0, 1, 3].into_iter().for_each(|seat| _ = cell.restart_at(seat, 2));
        cell.kill(cell.on_seat(2));
        cell.join(2, 1);
        cell.run(delay);
        // A rise that is proposed now stays uncommitted until the old node has asked to join.
        cell.nodes.values_mut().for_each(|running| running.disk_stalled = true);
        cell.run(15);
        cell.kill(cell.on_seat(3));
        cell.level = 1;
        let old = cell.join(3, 1);
        cell.run(30);
        cell.nodes.values_mut().for_each(|running| running.disk_stalled = false);
        cell.run(500);
        let (level, status) = (cell.view().level, cell.node(old).node.status());
        match level {
            1 => assert_eq!(status.state, SeatState::Spare, "after {delay} ms"),
            _ => {
                assert_eq!((status.applied, status.leader), (0, None), "after {delay} ms");
                cell.level = 2;
                let newer = cell.join(3, 1);
                cell.run(300);
                let state = cell.node(newer).node.status().state;
                assert_eq!(
                    state,
                    SeatState::Spare,
                    "the old node holds the seat, after {delay} ms"
                );
            }
        }
        levels.insert(level);
    }
    assert_eq!(levels, [1, 2].into(), "each side wins sometimes");
}

#[test]
fn a_member_that_is_sent_what_it_cannot_read_stays_up_and_logs_none_of_it() {
    let mut cell = Cell::found(3, 0);
    let (caller, record) = cell.written_volume("a");
    cell.run(100);
    let follower = cell.followers()[0];
    let mut running = cell.nodes.remove(&follower).unwrap();
    let applied = running.node.status().applied;
    running.node = running.node.with_level(1);
    cell.nodes.insert(follower, running);

    cell.order(cell.order_of_level_2()).unwrap();
    cell.run(100);
    let status = cell.node(follower).node.status();
    assert_eq!((status.applied, status.condition), (applied, Condition::ReleaseTooOld));
    assert_eq!(cell.log_of(follower).unwrap().unwrap().summary().position.last_index, applied);
    assert_eq!(cell.record(caller, Command::Head).counter, record.counter);
}

#[test]
fn a_recovery_raises_the_level_of_any_log_and_refuses_a_log_above_its_own() {
    for level in 1..=LEVEL {
        // With a seat empty, it rises no further than the last release can follow.
        for (seats, reached) in [(&[0, 1, 2][..], LEVEL), (&[0, 1], level.max(OLDEST_LEVEL))] {
            let mut cell = Cell::found_at(level, 3, 0);
            let (caller, record) = cell.written_volume("a");
            cell.level = LEVEL;
            cell.recover(seats).unwrap();
            assert_eq!(cell.view().level, reached, "from level {level}, with seats {seats:?}");
            assert_eq!(cell.record(caller, Command::Head).digest, record.digest);
        }
    }
    let mut cell = Cell::found(3, 0);
    (0..3).for_each(|seat| _ = cell.restart_at(seat, LEVEL + 1));
    let refusal = cell.log_of(cell.on_seat(0)).unwrap_err();
    assert_eq!(refusal, Malformed::Level { found: LEVEL + 1, limit: LEVEL });
}

#[test]
fn a_seat_with_no_member_holds_the_level_until_it_is_filled_or_removed() {
    for is_removed in [false, true] {
        let mut cell = Cell::found_at(4, 3, 1);
        (0..3).for_each(|seat| _ = cell.restart_at(seat, LEVEL));
        cell.kill(cell.on_seat(3));
        cell.run(15_000);
        assert_eq!(cell.view().level, 4);
        if is_removed {
            cell.order(Action::RemoveSeat(3)).unwrap();
            cell.run(1000);
        } else {
            cell.level = 4;
            let old = cell.join(3, 1);
            cell.run(1000);
            assert_eq!(cell.node(old).node.status().state, SeatState::Spare);
            cell.restart_at(3, LEVEL);
        }
        assert_eq!(cell.view().level, LEVEL);
    }
}

#[test]
fn the_last_old_voter_can_come_back_after_a_spare_has_taken_its_vote() {
    let mut cell = Cell::found_at(4, 3, 1);
    (1..4).for_each(|seat| _ = cell.restart_at(seat, LEVEL));
    cell.kill(cell.on_seat(0));
    cell.run(5000);
    assert_eq!(cell.node(cell.on_seat(3)).node.status().state, SeatState::Voter);
    cell.level = 4;
    let old = cell.join(0, 1);
    cell.run(1000);
    assert_eq!((cell.view().level, cell.node(old).node.status().state), (4, SeatState::Spare));
}

/// Otherwise a log of release 0.2 would replay to another state.
#[test]
fn a_move_that_takes_over_an_open_one_finds_room_in_a_full_cell_only_from_level_3() {
    for (level, outcome) in [(2, Err(OrderRefused::TooManyMoves)), (3, Ok(()))] {
        let (mut a, b) = (Cell::found_at(level, 3, 0), Cell::found(3, 1));
        let mut send = |name: u32| a.order(move_to(b.charter(), named(&a, &[&name.to_string()])));
        (0..64).for_each(|name| send(name).unwrap());
        assert_eq!(send(0), outcome, "at level {level}");
    }
}

#[test]
fn an_overtaken_tombstone_is_signed_for_only_from_level_3() {
    for (level, outcome) in [(2, Err(OrderRefused::OrderUsed.to_string())), (3, Ok(()))] {
        assert_eq!(offer_an_overtaken_tombstone(level), outcome, "at level {level}");
    }
}

/// Its receipt was lost, and the live volume has since gone the other way.
fn offer_an_overtaken_tombstone(level: u8) -> Result<(), String> {
    let (mut a, mut b) = (Cell::found_at(level, 3, 0), Cell::found_at(2, 3, 1));
    let (owner, _) = a.written_volume("v");
    b.order(Action::Destroy(vec![owner.volume])).unwrap();
    b.order(move_to(a.charter(), named(&a, &["v"]))).unwrap();
    let tombstone = migration(&mut b).1;
    offer(&mut a, tombstone.clone()).unwrap();
    a.order(move_to(b.charter(), named(&a, &["v"]))).unwrap();
    deliver(&mut a, &mut b).unwrap();
    offer(&mut a, tombstone).map(drop)
}

#[test]
fn a_spare_replaces_a_failed_voter_at_every_level_and_nobody_is_sent_what_it_cannot_read() {
    let troubles: [fn(&mut Running); 3] =
        [|it| it.paused = true, |it| it.deaf = true, |it| it.disk_stalled = true];
    for (level, trouble) in (4..=LEVEL).flat_map(|level| troubles.map(|it| (level, it))) {
        let mut cell = Cell::found_at(level, 5, 1);
        let (leader, spare) = (cell.leader().unwrap(), cell.on_seat(5));
        let seats: Vec<u16> = (0..5).filter(|&seat| cell.on_seat(seat) != leader).collect();
        let upgraded = seats.into_iter().map(|seat| cell.restart_at(seat, LEVEL));
        let failing = Vec::from_iter(upgraded)[0];
        trouble(cell.node(failing));
        cell.written_volume("a");
        cell.run(6000);
        assert!(cell.node(spare).node.has_a_vote(), "at level {level}");
        assert_eq!(cell.node(leader).node.status().condition, Condition::Open);
    }
}

/// Founders are members from the start, so the leader admits them whatever level they say they read.
#[test]
fn a_founder_stays_out_of_a_cell_that_starts_below_the_oldest_level() {
    let mut cell = Cell::open_mixed(&[3, 3, LEVEL], Default::default(), 3);
    cell.run(1000);
    let status = cell.node(cell.on_seat(2)).node.status();
    assert_eq!((status.applied, status.condition), (0, Condition::CellTooOld));
}
