//! A restricted cell, which creates only the names that end in its tag.

use crate::harness::Cell;
use crate::moves::move_to;
use crate::programs::{ask, claim, named};
use tallyguard_node_core::LEVEL;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::frame::Answer;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::limits::{Limits, OrderKind};
use tallyguard_protocol::naming::{
    EntryStep, EntryTicket, Naming, Tag, VolumeCreation, VolumeEntry,
};
use tallyguard_protocol::order::{Action, OrderRefused};
use tallyguard_protocol::record::{Command, Record};
use tallyguard_protocol::status::Condition;
use tallyguard_protocol::wire;

fn naming(cell: &mut Cell) -> Naming {
    match cell.admin(cell.followers()[0], AdminRequest::Naming { nonce: Hash::random() }) {
        AdminReply::Naming(signed) => signed.verify(&cell.keys.authority).unwrap().1.naming.clone(),
        other => panic!("{other:?}"),
    }
}

fn tag(cell: &mut Cell) -> Result<Tag, OrderRefused> {
    cell.order(Action::Tag { salt: Hash::random() })?;
    Ok(naming(cell).tag(cell.charter().id(), &cell.keys.authority).unwrap())
}

fn tagged_cell() -> (Cell, Tag) {
    let mut cell = Cell::found(3, 0);
    cell.order(Action::Restrict).unwrap();
    let tag = tag(&mut cell).unwrap();
    (cell, tag)
}

fn entry(cell: &Cell, program: &str, names: &[&str]) -> AdminRequest {
    let (names, program) = (names.iter().map(|&it| it.into()).collect(), Some(program.into()));
    let entry = VolumeEntry { cell: cell.charter().id(), names, program, nonce: Hash::random() };
    AdminRequest::Enter(Box::new(cell.keys.signer.sign(entry)))
}

fn enter(cell: &mut Cell, names: &[&str]) -> Result<(), OrderRefused> {
    cell.decide(entry(cell, "test", names))
}

fn creation(cell: &Cell, request: &str, names: &[&str]) -> AdminRequest {
    let (names, program) = (names.iter().map(|&it| it.into()).collect(), Some("test".into()));
    let (id, ticket) = (cell.charter().id(), EntryTicket::of_request(request));
    let creation = VolumeCreation { cell: id, names, program, ticket, nonce: Hash::random() };
    AdminRequest::Create(Box::new(cell.keys.signer.sign(creation)))
}

fn create(cell: &mut Cell, request: &str, names: &[&str]) -> Result<(), OrderRefused> {
    cell.decide(creation(cell, request, names))
}

fn step(cell: &mut Cell, step: EntryStep, request: &str, name: &str) -> Result<(), OrderRefused> {
    let (names, nonce) = (vec![name.into()], EntryTicket::of_request(request).nonce(step));
    let entry =
        VolumeEntry { cell: cell.charter().id(), names, program: Some("test".into()), nonce };
    cell.decide(AdminRequest::Enter(Box::new(cell.keys.signer.sign(entry))))
}

#[test]
fn a_creation_takes_only_names_with_no_record_or_an_unused_one_of_its_own_request() {
    let ((mut cell, tag), elsewhere) = (tagged_cell(), Cell::found(3, 1));
    let names = ["a", "b", "c", "d", "e", "f", "g", "h"].map(|stem| tag.name(stem));
    let [own, used, moved, retired, anothers, entered, begun, taken] = &names;
    create(&mut cell, "1", &[own, used, moved, retired]).unwrap();
    create(&mut cell, "2", &[anothers]).unwrap();
    enter(&mut cell, &[entered]).unwrap();
    step(&mut cell, EntryStep::Begin, "1", begun).unwrap();
    step(&mut cell, EntryStep::Take, "1", taken).unwrap();
    cell.written_volume(used);
    cell.order(move_to(elsewhere.charter(), named(&cell, &[moved]))).unwrap();
    cell.order(Action::DestroyNamed(named(&cell, &[retired]))).unwrap();
    for name in [used, moved, retired, anothers, entered, begun] {
        let refusal = OrderRefused::NotNew(cell.caller(name).volume);
        assert_eq!(create(&mut cell, "1", &[&tag.name("fresh"), name]), Err(refusal));
    }
    assert_eq!(create(&mut cell, "1", &["plain"]), Err(OrderRefused::NotItsTag));
    assert_eq!(create(&mut cell, "1", &[own, taken]), Ok(()));
    assert_eq!(cell.view().volumes, 8);
    // Nor does any entry of an earlier release get a created name.
    assert!(enter(&mut cell, &[own]).is_err());
    for kind in [EntryStep::Begin, EntryStep::Take] {
        assert!(step(&mut cell, kind, "2", own).is_err());
    }
    // Release 0.6 takes a name after it has written the manifest, which may have booted by then.
    assert_eq!(step(&mut cell, EntryStep::Take, "1", used), Ok(()));
    assert!(step(&mut cell, EntryStep::Begin, "1", used).is_err());
}

#[test]
fn only_a_cell_of_level_8_that_is_not_restricted_creates_plain_names() {
    assert_eq!(create(&mut Cell::found_at(7, 3, 0), "1", &["a"]), Err(OrderRefused::NotItsTag));
    let mut cell = Cell::found(3, 0);
    let refusal = Err(OrderRefused::NotNew(cell.caller("a").volume));
    assert_eq!(
        ["1", "2", "1"].map(|id| create(&mut cell, id, &["a"])),
        [Ok(()), refusal.clone(), Ok(())]
    );
    cell.written_volume("a");
    assert_eq!(create(&mut cell, "1", &["a"]), refusal);
    assert_eq!(create(&mut cell, "1", &["b@0123456789abcdef"]), Err(OrderRefused::NotItsTag));
    cell.order(Action::Restrict).unwrap();
    assert_eq!(create(&mut cell, "1", &["b"]), Err(OrderRefused::NotItsTag));
}

#[test]
fn a_cell_of_level_6_takes_no_creation() {
    let mut cell = Cell::found_at(6, 3, 0);
    cell.order(Action::Restrict).unwrap();
    let name = tag(&mut cell).unwrap().name("a");
    let reply = cell.admin(cell.leader().unwrap(), creation(&cell, "1", &[&name]));
    assert!(matches!(reply, AdminReply::Refused(_)) && cell.view().volumes == 0);
}

/// Any host can keep a creation from a cell that is upgraded, and send it here to break the leader's links.
#[test]
fn an_upgraded_follower_passes_no_creation_to_a_leader_of_level_6() {
    let mut cell = Cell::found_at(6, 3, 0);
    let leader = cell.leader().unwrap();
    let seat = (0..3).find(|&seat| cell.on_seat(seat) != leader).unwrap();
    let follower = cell.restart_at(seat, LEVEL);
    let reply = cell.admin(follower, creation(&cell, "1", &["a"]));
    assert!(matches!(reply, AdminReply::NotLeader), "{reply:?}");
    assert_eq!(cell.node(leader).node.status().condition, Condition::Open);
}

#[test]
fn a_cell_is_restricted_first_and_then_takes_one_tag() {
    let mut cell = Cell::found(3, 0);
    assert_eq!(tag(&mut cell), Err(OrderRefused::NoTagIsDue));
    cell.order(Action::Restrict).unwrap();
    assert_eq!(enter(&mut cell, &["a@0123456789abcdef"]), Err(OrderRefused::NotItsTag));
    let first = tag(&mut cell).unwrap();
    assert_eq!(tag(&mut cell), Err(OrderRefused::NoTagIsDue));
    let next = cell.view().next_order;
    enter(&mut cell, &[&first.name("a")]).unwrap();
    assert_eq!(cell.view().next_order, next);
    cell.written_volume(&first.name("a"));
}

#[test]
fn nothing_but_an_entry_of_its_tag_creates_a_volume() {
    let ((mut cell, own), (_, other)) = (tagged_cell(), tagged_cell());
    for name in ["plain".into(), other.name("a"), own.name("a") + "x"] {
        assert_eq!(enter(&mut cell, &[&own.name("b"), &name]), Err(OrderRefused::NotItsTag));
    }
    for name in ["plain".into(), own.name("a")] {
        let (caller, volumes) = (cell.caller(&name), named(&cell, &[&name]));
        let numbered = Action::Enter { volumes, to_leave: true, nonce: Hash::random() };
        assert_eq!(cell.order(numbered), Err(OrderRefused::NotItsTag));
        assert_eq!(ask(&mut cell, caller, claim(Record::UNBORN)), Answer::NotEntered);
    }
    assert_eq!(cell.view().volumes, 0);
}

#[test]
fn a_successor_stays_restricted_and_creates_no_name_of_its_predecessor() {
    let (mut cell, old) = tagged_cell();
    enter(&mut cell, &[&old.name("kept")]).unwrap();
    let held = entry(&cell, "test", &[&old.name("held")]);
    cell.recover(&[0, 1, 2]).unwrap();
    let (naming, caller) = (naming(&mut cell), cell.caller("plain"));
    assert!(naming.is_restricted && naming.was_tagged(&cell.keys.authority));
    assert_eq!(naming.tag(cell.charter().id(), &cell.keys.authority), None);
    assert_eq!(ask(&mut cell, caller, claim(Record::UNBORN)), Answer::NotEntered);
    assert!(matches!(cell.admin(cell.leader().unwrap(), held), AdminReply::Refused(_)));
    assert_eq!(enter(&mut cell, &[&old.name("held")]), Err(OrderRefused::NotItsTag));
    let new = tag(&mut cell).unwrap();
    assert_eq!(enter(&mut cell, &[&old.name("held")]), Err(OrderRefused::NotItsTag));
    enter(&mut cell, &[&new.name("held")]).unwrap();
    cell.written_volume(&old.name("kept"));
}

#[test]
fn a_name_that_is_used_moved_retired_or_anothers_is_not_new_and_stays_as_it_is() {
    let ((mut cell, tag), elsewhere) = (tagged_cell(), Cell::found(3, 1));
    let [used, moved, retired, anothers] = ["a", "b", "c", "d"].map(|stem| tag.name(stem));
    enter(&mut cell, &[&used, &moved, &retired, &used]).unwrap();
    cell.decide(entry(&cell, "other", &[&anothers])).unwrap();
    assert_eq!(enter(&mut cell, &[&used]), Ok(()), "a command may be run again");
    let (owner, record) = cell.written_volume(&used);
    cell.order(move_to(elsewhere.charter(), named(&cell, &[&moved]))).unwrap();
    cell.order(Action::DestroyNamed(named(&cell, &[&retired]))).unwrap();
    for name in [&used, &moved, &retired, &anothers] {
        let refusal = OrderRefused::NotNew(cell.caller(name).volume);
        assert_eq!(enter(&mut cell, &[&tag.name("fresh"), name]), Err(refusal));
    }
    assert_eq!((cell.record(owner, Command::Head), cell.view().volumes), (record, 4));
    let caller = cell.caller(&anothers);
    assert_eq!(ask(&mut cell, caller, claim(Record::UNBORN)), Answer::WrongProgram);
}

#[test]
fn replays_and_refusals_stay_out_of_the_log() {
    let (mut cell, tag) = tagged_cell();
    let names = Vec::from_iter((0..500).map(|number| tag.name(&format!("{number:0200}"))));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let refused = entry(&cell, "test", &[&names[..], &["plain"]].concat());
    let (taken, leader) = (entry(&cell, "test", &names), cell.leader().unwrap());
    for request in [&refused, &taken, &taken] {
        (0..5).for_each(|ticket| cell.node(leader).node.admin(request.clone(), ticket));
        cell.run(20);
    }
    assert_eq!(cell.view().volumes, 500);
    let logged = wire::NODE_LOG.encode(cell.disk_of(leader)).len();
    assert_eq!(logged / names.concat().len(), 1, "the log has one copy");
}

#[test]
fn an_entry_passes_the_checks_of_an_order_and_is_counted_for_its_key() {
    let (mut cell, tag) = tagged_cell();
    cell.order(Action::VolumeLimit(1)).unwrap();
    let both = entry(&cell, "test", &[&tag.name("a"), &tag.name("b")]);
    let late = entry(&cell, "test", &[&tag.name("late")]);
    assert_eq!(cell.decide(both.clone()), Err(OrderRefused::CellFull));
    assert_eq!(cell.view().volumes, 0);
    cell.order(Action::VolumeLimit(32)).unwrap();
    assert_eq!(cell.decide(both), Ok(()), "a refusal is not final");

    cell.keys.signer = cell.keys.signer(2);
    cell.order(Action::SignerFloor(2)).unwrap();
    assert_eq!(cell.decide(late), Err(OrderRefused::SignerRetired));

    let orders = [OrderKind::SetProgram].into();
    let limits = Limits { volume_prefixes: ["a-".into()].into(), orders, ..<_>::default() };
    cell.keys.signer = cell.keys.bound_signer(3, Some(limits));
    let name = tag.name("b-1");
    for foreign in [entry(&cell, "test", &[&name]), creation(&cell, "1", &[&name])] {
        assert!(matches!(cell.admin(cell.leader().unwrap(), foreign), AdminReply::Refused(_)));
    }
    for number in 0..16 {
        let refusal = enter(&mut cell, &[&tag.name(&format!("a-{number}"))]).err();
        assert_eq!(refusal, (number >= 14).then_some(OrderRefused::ShareOfRecordsUsed));
    }
    let entered = naming(&mut cell).entered.into_values();
    let counts = std::collections::BTreeMap::from_iter(entered.map(|it| (it.serial, it.volumes)));
    assert_eq!(counts, [(1, 2), (3, 14)].into());
}

#[test]
fn an_entry_reaches_the_leader_through_a_follower() {
    let (mut cell, tag) = tagged_cell();
    let requests =
        [entry(&cell, "test", &[&tag.name("a")]), creation(&cell, "1", &[&tag.name("b")])];
    for request in requests {
        assert!(matches!(cell.admin(cell.followers()[0], request), AdminReply::Receipt(_)));
    }
    assert_eq!(cell.view().volumes, 2);
}

#[test]
fn a_charter_alone_keeps_a_first_boot_from_creating_a_volume() {
    let (mut cell, mut floors) = (Cell::found(3, 0), FloorLevels::default());
    floors.await_entries();
    cell.found_anew(floors);
    let caller = cell.caller("plain");
    assert_eq!(ask(&mut cell, caller, claim(Record::UNBORN)), Answer::NotEntered);
}
