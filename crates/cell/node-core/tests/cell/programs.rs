//! A volume belongs to one program.

use crate::harness::Cell;
use tallyguard_protocol::frame::{Answer, Caller};
use tallyguard_protocol::ids::ProgramId;
use tallyguard_protocol::order::{Action, MovingVolume, OrderRefused};
use tallyguard_protocol::record::{Command, Record, VolumeState};

pub fn launch_of(cell: &Cell, program: &str, volume: &str) -> Caller {
    Caller { program: ProgramId::new(program), ..cell.caller(volume) }
}

pub fn claim(Record { epoch, digest, .. }: Record) -> Command {
    Command::Claim { epoch, digest }
}

pub fn named(cell: &Cell, names: &[&str]) -> Vec<MovingVolume> {
    let born_in = cell.rules.lineage();
    names.iter().map(|&name| MovingVolume { born_in, name: name.into() }).collect()
}

pub fn ask(cell: &mut Cell, caller: Caller, command: Command) -> Answer {
    cell.ask(cell.leader().unwrap(), caller, command).unwrap()
}

#[test]
fn another_program_may_read_the_head_but_never_claims_even_after_a_recovery() {
    let mut cell = Cell::found(3, 0);
    let (owner, record) = cell.written_volume("a");
    let intruder = launch_of(&cell, "other", "a");
    assert_eq!(cell.record(intruder, Command::Head), record);
    assert_eq!(ask(&mut cell, intruder, claim(record)), Answer::WrongProgram);
    assert_eq!(cell.record(owner, Command::Head), record);

    cell.recover(&[0, 1, 2]).unwrap();
    assert_eq!(ask(&mut cell, intruder, claim(record)), Answer::WrongProgram);
    let successor = cell.caller("a");
    assert_eq!(cell.record(successor, claim(record)).owner, Some(successor.sender.owner));
}

#[test]
fn an_order_gives_volumes_to_another_program_and_fences_the_old_one() {
    let mut cell = Cell::found(3, 0);
    let (owner, record) = cell.written_volume("a");
    let give = |volumes, program: &str| Action::SetProgram { volumes, program: program.into() };
    cell.order(give(named(&cell, &["a"]), "test")).unwrap();
    assert_eq!(cell.record(owner, Command::Head), record, "its own program runs on");

    cell.order(give(named(&cell, &["a", "unclaimed"]), "other")).unwrap();
    let advance = Command::Advance { counter: record.counter + 1, digest: record.digest };
    assert_eq!(cell.record(owner, advance), Record { owner: None, ..record });
    for (volume, head) in [("a", record), ("unclaimed", Record::UNBORN)] {
        let (old, new) = (cell.caller(volume), launch_of(&cell, "other", volume));
        assert_eq!(ask(&mut cell, old, claim(head)), Answer::WrongProgram);
        assert_eq!(cell.record(new, claim(head)).owner, Some(new.sender.owner));
    }

    let stranger = MovingVolume { born_in: cell.keys.rules(3, 0).lineage(), name: "a".into() };
    let refused = Err(OrderRefused::NotHere(stranger.id()));
    assert_eq!(cell.order(give(vec![stranger], "other")), refused);
}

#[test]
fn a_session_that_may_create_nothing_learns_from_the_log_whether_the_cell_is_still_full() {
    let mut cell = Cell::found(3, 0);
    let mut limited = cell.caller("new");
    limited.sender.native = false;
    for (limit, answer) in
        [(1, Answer::CellFull), (1000, Answer::VolumeState(VolumeState::Unknown))]
    {
        cell.order(Action::VolumeLimit(limit)).unwrap();
        assert_eq!(ask(&mut cell, limited, Command::Fence { epoch: u64::MAX }), answer);
    }
    assert_eq!(cell.view().volumes, 0);
}
