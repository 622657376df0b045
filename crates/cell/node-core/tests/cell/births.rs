//! A cell that creates only the volumes that are entered in it by a numbered order, as in release 0.4.

use crate::harness::Cell;
use crate::moves::move_to;
use crate::programs::{ask, claim, named};
use tallyguard_protocol::frame::{Answer, Caller};
use tallyguard_protocol::ids::{Hash, ProgramId};
use tallyguard_protocol::limits::{Limits, OrderKind};
use tallyguard_protocol::order::{
    Action, BENCHMARK_PROGRAM, ENTERED_ONLY, MovingVolume, OrderRefused,
};
use tallyguard_protocol::record::{Command, Record};

fn entered_only() -> Action {
    Action::ProgramFloor { program: ENTERED_ONLY.into(), version: 0 }
}

fn enter(volumes: Vec<MovingVolume>, to_leave: bool) -> Action {
    Action::Enter { volumes, to_leave, nonce: Hash::random() }
}

#[test]
fn nothing_but_an_entry_creates_a_volume_even_after_a_recovery() {
    let (mut cell, elsewhere) = (Cell::found(3, 0), Cell::found(3, 1));
    let (owner, record) = cell.written_volume("old");
    cell.order(entered_only()).unwrap();
    cell.order(enter(named(&cell, &["old", "new", "new"]), false)).unwrap();
    assert_eq!(cell.record(owner, Command::Head), record, "an entry changes no record");
    for _before_and_after_a_recovery in 0..2 {
        let (caller, stray) = (cell.caller("stray"), named(&cell, &["stray"]));
        assert_eq!(ask(&mut cell, caller, claim(Record::UNBORN)), Answer::NotEntered);
        let give = Action::SetProgram { volumes: stray.clone(), program: "test".into() };
        for action in
            [give, Action::DestroyNamed(stray.clone()), move_to(elsewhere.charter(), stray)]
        {
            assert_eq!(cell.order(action), Err(OrderRefused::NotHere(caller.volume)));
        }
        assert_eq!(cell.view().volumes, 2);
        cell.recover(&[0, 1, 2]).unwrap();
    }
    cell.written_volume("new");
}

#[test]
fn the_benchmark_needs_no_entry_until_the_cell_is_restricted() {
    let mut cell = Cell::found(3, 0);
    cell.order(entered_only()).unwrap();
    let real = cell.caller("scratch");
    let benchmark = Caller { program: ProgramId::new(BENCHMARK_PROGRAM), ..cell.caller("scratch") };
    let claimed = cell.record(benchmark, claim(Record::UNBORN));
    assert_eq!(claimed.owner, Some(benchmark.sender.owner));
    assert_eq!(ask(&mut cell, real, claim(claimed)), Answer::WrongProgram);
    cell.order(Action::Restrict).unwrap();
    let benchmark = Caller { program: benchmark.program, ..cell.caller("later") };
    assert_eq!(ask(&mut cell, benchmark, claim(Record::UNBORN)), Answer::NotEntered);
}

#[test]
fn an_entry_is_whole_and_fits_the_cell_unless_its_volumes_are_to_leave() {
    let mut cell = Cell::found(3, 0);
    let stranger = named(&Cell::found(3, 1), &["a"]).remove(0);
    let refused = Err(OrderRefused::NotHere(stranger.id()));
    assert_eq!(cell.order(enter([named(&cell, &["a"]), vec![stranger]].concat(), false)), refused);
    cell.order(Action::VolumeLimit(1)).unwrap();
    assert_eq!(cell.order(enter(named(&cell, &["a", "b"]), false)), Err(OrderRefused::CellFull));
    assert_eq!(cell.view().volumes, 0);
    cell.order(enter(named(&cell, &["a", "b"]), true)).unwrap();
    assert_eq!(cell.view().volumes, 2);
}

#[test]
fn a_limited_keys_entries_count_against_its_share() {
    let mut cell = Cell::found(3, 0);
    cell.order(Action::VolumeLimit(32)).unwrap();
    let orders = [OrderKind::Move, OrderKind::SetProgram].into();
    let limits = Limits { volume_prefixes: ["a-".into()].into(), orders, ..<_>::default() };
    cell.keys.signer = cell.keys.bound_signer(2, Some(limits));
    for number in 0..17 {
        let order = enter(named(&cell, &[&format!("a-{number}")]), number % 2 == 0);
        assert_eq!(
            cell.order(order).err(),
            (number >= 15).then_some(OrderRefused::ShareOfRecordsUsed)
        );
    }
}

#[test]
fn a_cell_of_level_3_applies_its_log_as_release_0_3_does() {
    let mut cell = Cell::found_at(3, 3, 0);
    cell.order(entered_only()).unwrap();
    cell.written_volume("a");
}
