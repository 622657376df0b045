//! The record of claims, fencings and refusals.

use crate::harness::Cell;
use crate::programs::{claim, launch_of};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::event::Event;
use tallyguard_protocol::frame::{Caller, Request};
use tallyguard_protocol::ids::{Hash, MachineTag, MemberId, OwnerId};
use tallyguard_protocol::order::Action;
use tallyguard_protocol::record::{AlarmReason, Command, Record, Sender};
use tallyguard_protocol::testbed::authenticated;

fn events_on(cell: &mut Cell, member: MemberId) -> Vec<Event> {
    let request = AdminRequest::Events { nonce: Hash::random(), after: 0 };
    let AdminReply::Events(signed) = cell.admin(member, request.clone()) else { panic!() };
    let (_, page) = signed.verify(&cell.keys.authority).unwrap();
    assert_eq!(page.request, request.hash());
    page.items.iter().map(|recorded| recorded.event).collect()
}

/// What every member has on record, which must be the same.
pub fn events(cell: &mut Cell) -> Vec<Event> {
    cell.run(100);
    let mut records: Vec<_> = cell.members().into_iter().map(|it| events_on(cell, it)).collect();
    records.dedup();
    assert_eq!(records.len(), 1, "{records:#?}");
    records.remove(0)
}

fn ask_every_voter(cell: &mut Cell, caller: Caller, command: Command) {
    for member in cell.members() {
        cell.node(member).node.request(authenticated(Request { caller, serial: 0, command }), ());
    }
    cell.run(50);
}

#[test]
fn each_claim_fencing_and_refusal_is_recorded_once_however_many_voters_see_it() {
    let mut cell = Cell::found(3, 0);
    let (first, record) = cell.written_volume("a");
    let second = Caller { machine: MachineTag([2; 8]), ..cell.caller("a") };
    let second = Caller { sender: Sender { security_version: 2, ..second.sender }, ..second };
    let (old, stale, other) = (cell.caller("a"), cell.caller("a"), launch_of(&cell, "other", "a"));
    let advance = Command::Advance { counter: record.counter + 1, digest: record.digest };
    for (caller, command) in [
        (first, Command::Head),
        (stale, Command::Head),
        (stale, Command::Alarm(AlarmReason::Stale)),
        (other, claim(record)),
        (second, claim(record)),
        (second, claim(record)),
        (first, advance),
        (first, Command::Alarm(AlarmReason::Fenced)),
        (old, Command::Head),
    ] {
        ask_every_voter(&mut cell, caller, command);
    }
    cell.order(Action::Destroy(vec![first.volume])).unwrap();
    ask_every_voter(&mut cell, second, Command::Head);
    cell.order(Action::VolumeLimit(1)).unwrap();
    let extra = cell.caller("b");
    ask_every_voter(&mut cell, extra, claim(Record::UNBORN));

    let expected = [
        (first, "claimed", None),
        (stale, "refused", Some("stale")),
        (other, "refused", Some("wrong_program")),
        (second, "claimed", None),
        (first, "fenced", Some("fenced")),
        (old, "refused", Some("version_too_low")),
        (second, "refused", Some("destroyed")),
        (extra, "refused", Some("cell_full")),
    ];
    let recorded = events(&mut cell);
    assert_eq!(recorded.len(), expected.len(), "{recorded:#?}");
    for (event, (caller, kind, reason)) in recorded.into_iter().zip(expected) {
        assert_eq!((event.kind.as_str(), event.kind.reason()), (kind, reason));
        assert_eq!((event.volume, event.launch), (caller.volume, caller.sender.owner));
        assert_eq!((event.program, event.machine), (caller.program, caller.machine));
    }
}

#[test]
fn a_fence_names_its_sender_though_no_claim_follows() {
    let mut cell = Cell::found(3, 0);
    let (owner, record) = cell.written_volume("a");
    let (late, rival) =
        (cell.caller("a"), Caller { machine: MachineTag([2; 8]), ..cell.caller("a") });
    for caller in [rival, rival, late] {
        ask_every_voter(&mut cell, caller, Command::Fence { epoch: record.epoch });
    }
    let named = |event: &Event| (event.kind.as_str(), event.launch, event.machine);
    assert_eq!(
        Vec::from_iter(events(&mut cell).iter().map(named)),
        [
            ("claimed", owner.sender.owner, owner.machine),
            ("interrupted", rival.sender.owner, rival.machine)
        ]
    );
}

#[test]
fn events_outlive_the_leader_every_other_member_and_a_recovery() {
    let mut cell = Cell::found(3, 0);
    cell.written_volume("a");
    let (stale, follower) = (cell.caller("a"), cell.followers()[0]);
    let alarm = Request { caller: stale, serial: 0, command: Command::Alarm(AlarmReason::Stale) };
    cell.node(follower).node.request(authenticated(alarm), ());
    let mut seat = cell.kill(cell.leader().unwrap());
    for _ in 0..3 {
        cell.join(seat, 1);
        cell.run(2_000);
        assert!(cell.view().healthy);
        seat = cell.kill(cell.on_seat((seat + 1) % 3));
    }
    cell.run(2_000);
    let recorded = events(&mut cell);
    assert_eq!(
        recorded.iter().map(|it| it.kind.reason()).collect::<Vec<_>>(),
        [None, Some("stale")]
    );

    cell.recover(&[0, 1, 2]).unwrap();
    assert_eq!(events(&mut cell), recorded);
}

#[test]
fn the_leaders_time_for_an_event_outlives_a_recovery() {
    let mut cell = Cell::found(3, 0);
    let set_clocks = |cell: &mut Cell, time| {
        cell.nodes.values_mut().for_each(|running| running.node.set_wall_clock(time));
        cell.run(100);
    };
    for (volume, time) in [("a", 101), ("b", 201)] {
        cell.written_volume(volume);
        set_clocks(&mut cell, time);
    }
    cell.written_volume("unstamped at the power cut");
    cell.recover(&[0, 1, 2]).unwrap();
    set_clocks(&mut cell, 300);
    cell.written_volume("c");
    let request = AdminRequest::DetailedEvents { nonce: Hash::random(), after: 0 };
    let AdminReply::DetailedEvents(page) = cell.admin(cell.members()[0], request) else { panic!() };
    let times = page.statement.unverified().items.iter().map(|event| event.time);
    assert_eq!(Vec::from_iter(times), [Some(100), Some(200), None, Some(300)]);
}

#[test]
fn a_flood_of_alarms_flushes_nothing_of_another_machine() {
    let mut cell = Cell::found(3, 0);
    let (victim, voter) = (cell.caller("a"), cell.leader().unwrap());
    ask_every_voter(&mut cell, victim, Command::Alarm(AlarmReason::Forked));
    for launch in 0..40_000_u128 {
        let mut caller = Caller { machine: MachineTag([9; 8]), ..victim };
        caller.sender.owner = OwnerId(launch.to_le_bytes());
        caller.volume.0 = (launch % 500).to_le_bytes();
        let command = Command::Alarm(AlarmReason::Stale);
        cell.node(voter).node.request(authenticated(Request { caller, serial: 0, command }), ());
    }
    cell.run(1_000);
    let recorded = events(&mut cell);
    assert_eq!((recorded[0].launch, recorded.len()), (victim.sender.owner, 1 + 1_024));
    assert_eq!(recorded[1_024].launch, OwnerId(39_999_u128.to_le_bytes()));
}
