//! Emptying a cell: moves by id, its census, and the order that it is leaving.

use super::{abroad, at, deliver, move_to, two_cells};
use crate::harness::Cell;
use crate::programs::{ask, claim, named};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::frame::Answer;
use tallyguard_protocol::ids::{Hash, VolumeId};
use tallyguard_protocol::leavers::leaver_entry;
use tallyguard_protocol::limits::{Limits, OrderKind};
use tallyguard_protocol::order::{Action, OrderRefused};
use tallyguard_protocol::record::{Command, Record};

fn leaves(cell: &Cell) -> Action {
    Action::CellLeaves(cell.charter().body.rules.lineage())
}

fn by_id(to: &Cell, volumes: &[VolumeId]) -> Action {
    Action::MoveById { volumes: volumes.into(), to: at(to.charter(), "right") }
}

fn live(cell: &mut Cell) -> u64 {
    let request = AdminRequest::Census { nonce: Hash::random() };
    let AdminReply::Census(page) = cell.admin(cell.leader().unwrap(), request) else { panic!() };
    page.statement.unverified().total
}

#[test]
fn a_move_by_id_takes_only_the_live_records() {
    let (mut a, mut b) = two_cells();
    let [(owner, record), (retired, _), _] =
        ["v", "retired", "stays"].map(|it| a.written_volume(it));
    a.order(Action::Destroy(vec![retired.volume])).unwrap();
    assert_eq!(live(&mut a), 2);
    let order = by_id(&b, &[owner.volume, retired.volume, a.caller("unborn").volume]);
    a.order(order.clone()).unwrap();
    deliver(&mut a, &mut b).unwrap();
    assert_eq!(b.record(abroad(owner), Command::Head), Record { moves: 1, ..record });
    a.order(order).unwrap();
    assert_eq!((a.view().volumes, a.view().moving, b.view().volumes), (3, 0, 1));
    assert_eq!((live(&mut a), live(&mut b)), (1, 1));
}

#[test]
fn no_move_to_a_leaving_cell_begins_but_an_open_one_ends() {
    let (mut a, mut b) = two_cells();
    let [(open, _), (late, _)] = ["open", "late"].map(|it| a.written_volume(it));
    a.order(move_to(b.charter(), named(&a, &["open"]))).unwrap();
    a.order(leaves(&b)).unwrap();
    b.order(leaves(&b)).unwrap();
    for new in [move_to(b.charter(), named(&a, &["open", "late"])), by_id(&b, &[late.volume])] {
        assert_eq!(a.order(new), Err(OrderRefused::CellIsLeaving));
    }
    a.order(move_to(b.charter(), named(&a, &["open"]))).unwrap();
    a.order(by_id(&b, &[open.volume])).unwrap();
    deliver(&mut a, &mut b).unwrap();
    assert_eq!((live(&mut a), live(&mut b)), (1, 1));
}

#[test]
fn volumes_leave_for_a_cell_that_has_not_been_told() {
    let (mut a, mut b) = two_cells();
    let (owner, _) = a.written_volume("v");
    a.order(leaves(&a)).unwrap();
    a.order(by_id(&b, &[owner.volume])).unwrap();
    deliver(&mut a, &mut b).unwrap();
}

#[test]
fn a_leaving_cell_creates_no_volume_whether_an_order_or_its_charter_told_it() {
    for is_in_the_charter in [false, true] {
        let (mut a, b) = two_cells();
        match is_in_the_charter {
            true => a.found_anew(FloorLevels::of(&leaves(&a)).unwrap()),
            false => a.order(leaves(&a)).unwrap(),
        }
        assert_eq!(a.order(Action::VolumeLimit(9)), Err(OrderRefused::CellIsLeaving));
        let (caller, volumes) = (a.caller("new"), named(&a, &["new"]));
        assert_eq!(ask(&mut a, caller, claim(Record::UNBORN)), Answer::CellFull);
        for order in [
            Action::Enter { volumes: volumes.clone(), to_leave: true, nonce: Hash::random() },
            Action::SetProgram { volumes: volumes.clone(), program: "test".into() },
            Action::DestroyNamed(volumes.clone()),
            move_to(b.charter(), volumes),
        ] {
            a.order(order).unwrap_err();
        }
        assert_eq!(a.view().volumes, 0);
    }
}

#[test]
fn no_limited_key_retires_a_cell_or_moves_by_id() {
    let (a, b) = two_cells();
    let (volume_prefixes, orders) = ([String::new()].into(), OrderKind::ALL.into());
    let widest = Limits { volume_prefixes, orders, ..Limits::default() };
    let program = leaver_entry(a.charter().body.rules.lineage());
    for order in [leaves(&a), Action::ProgramFloor { program, version: 1 }, by_id(&b, &[])] {
        assert!(!widest.allow_action(&order), "{order:?}");
    }
}
