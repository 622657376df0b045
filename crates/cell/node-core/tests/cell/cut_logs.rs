//! Recoveries in which hosts have cut a claim or an import from every log that had it. The write
//! that followed survives in the others, and must keep the guards that came with its owner.

use crate::harness::Cell;
use crate::moves::{abroad, deliver, migration, move_to, offer};
use crate::programs::{ask, claim, launch_of, named};
use crate::quorum::write_to;
use tallyguard_node_core::Retention;
use tallyguard_protocol::frame::{Answer, Caller};
use tallyguard_protocol::order::Action;
use tallyguard_protocol::record::{Command, Record, Sender};
use tallyguard_protocol::wire::NODE_LOG;

/// What becomes of the honest voters' logs before the recovery reads them.
#[derive(Clone, Copy)]
enum Checkpoints {
    Never,
    Rewrite,
    Compaction,
}

const CHECKPOINTS: [Checkpoints; 3] =
    [Checkpoints::Never, Checkpoints::Rewrite, Checkpoints::Compaction];

/// Its voters compact their logs after every write.
fn compacting_cell() -> Cell {
    Cell::found_with(Retention { on_disk: 0, ..Retention::default() }, 5)
}

/// Of five voters, two hear no entry while `begin` gives the volume an owner, and then help to ack
/// that owner's write. The other three wind their disks back. Returns the recovered head.
fn recover_without(
    cell: &mut Cell,
    checkpoints: Checkpoints,
    begin: impl FnOnce(&mut Cell) -> (Caller, Record),
) -> Record {
    cell.run(200);
    let (leader, followers) = (cell.leader().unwrap(), cell.followers());
    let (honest, hostile) = ([followers[0], followers[1]], [followers[2], followers[3], leader]);
    let old_disks = hostile.map(|member| (member, cell.disk_of(member).clone()));
    honest.iter().for_each(|&member| cell.node(member).deaf_to = Some(leader));
    let (owner, record) = begin(cell);
    let written = write_to(cell, &[hostile[0], honest[0], honest[1]], owner, record);

    for member in honest {
        match checkpoints {
            Checkpoints::Never => {}
            Checkpoints::Rewrite => {
                cell.node(member).node.rewrite_log();
                cell.run(1);
                assert!(cell.disk_of(member).last().unwrap().is_checkpoint());
            }
            Checkpoints::Compaction => {
                let node = cell.node(member);
                let checkpoint = node.checkpoint.take().unwrap();
                let log = node.record_files.iter().cloned().chain([checkpoint]).collect();
                *cell.disk_of(member) = log;
            }
        }
        *cell.disk_of(member) = NODE_LOG.decode(&NODE_LOG.encode(cell.disk_of(member))).unwrap();
    }
    old_disks.into_iter().for_each(|(member, disk)| *cell.disk_of(member) = disk);
    cell.recover(&[0, 1, 2, 3, 4]).unwrap();
    let head = cell.record(owner, Command::Head);
    assert_eq!((head.counter, head.digest), (written.counter, written.digest));
    head
}

fn at_version(caller: Caller, security_version: u32) -> Caller {
    Caller { sender: Sender { security_version, ..caller.sender }, ..caller }
}

fn claims(cell: &mut Cell, caller: Caller, head: Record) -> bool {
    cell.record(caller, claim(head)).owner == Some(caller.sender.owner)
}

#[test]
fn an_upgrades_write_is_kept_from_the_version_before_it() {
    for checkpoints in CHECKPOINTS {
        let mut cell = compacting_cell();
        let (_, record) = cell.written_volume("v");
        let [upgraded, older, same] = [3, 2, 3].map(|it| at_version(cell.caller("v"), it));
        let head = recover_without(&mut cell, checkpoints, |cell| {
            (upgraded, cell.record(upgraded, claim(record)))
        });
        assert_eq!([older, same].map(|it| claims(&mut cell, it, head)), [false, true]);
    }
}

#[test]
fn a_new_volumes_write_is_kept_from_other_programs() {
    for checkpoints in CHECKPOINTS {
        let mut cell = compacting_cell();
        let (first, next, other) = (cell.caller("v"), cell.caller("v"), launch_of(&cell, "b", "v"));
        let head = recover_without(&mut cell, checkpoints, |cell| {
            (first, cell.record(first, claim(Record::UNBORN)))
        });
        assert_eq!(ask(&mut cell, other, claim(head)), Answer::WrongProgram);
        assert!(claims(&mut cell, next, head));
    }
}

#[test]
fn a_write_by_a_volumes_new_program_is_kept_from_its_old_one() {
    let mut cell = Cell::found(5, 0);
    let (_, record) = cell.written_volume("v");
    let [first, next, old] = ["new", "new", "test"].map(|it| launch_of(&cell, it, "v"));
    let head = recover_without(&mut cell, Checkpoints::Never, |cell| {
        let volumes = named(cell, &["v"]);
        cell.order(Action::SetProgram { volumes, program: "new".into() }).unwrap();
        (first, cell.record(first, claim(record)))
    });
    assert_eq!(ask(&mut cell, old, claim(head)), Answer::WrongProgram);
    assert!(claims(&mut cell, next, head));
}

#[test]
fn an_imported_volume_keeps_its_guards_and_its_generation_and_can_move_on() {
    let (mut source, mut cell) = (Cell::found(3, 0), Cell::found(5, 0));
    (0..2).for_each(|_| source.recover(&[0, 1, 2]).unwrap());
    let [first, older, next] = [2, 1, 2].map(|it| at_version(source.caller("v"), it));
    let record = source.record(first, claim(Record::UNBORN));
    source.order(move_to(cell.charter(), named(&source, &["v"]))).unwrap();
    let request = migration(&mut source).1;
    let head = recover_without(&mut cell, Checkpoints::Never, |cell| {
        offer(cell, request).unwrap();
        (abroad(first), Record { moves: 1, ..record })
    });
    let other = abroad(at_version(launch_of(&source, "b", "v"), 2));
    assert_eq!(ask(&mut cell, other, claim(head)), Answer::WrongProgram);
    assert_eq!([older, next].map(|it| claims(&mut cell, abroad(it), head)), [false, true]);

    let mut third = Cell::found(3, 1);
    cell.order(move_to(third.charter(), named(&source, &["v"]))).unwrap();
    deliver(&mut cell, &mut third).unwrap();
}
