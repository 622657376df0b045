//! What a program does when the mesh says "busy".

use crate::rig::{Event, Rig, VOLUME};
use std::time::SystemTime;
use tallyguard_protocol::dating::MessageDate;
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::handshake::{is_truly_dated, stated_source};
use tallyguard_protocol::record::VolumeState;
use tallyguard_sdk::blocking::Volume;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryLink, MemoryMesh};
use tallyguard_sdk::{Inbox, Link, Options};

#[test]
fn the_answer_to_an_earlier_request_does_not_put_off_a_shed_one() {
    let mut rig = Rig::new(0);
    let program = rig.boot(0).unwrap();
    let tickets = ["admitted", "shed"].map(|value| {
        let ticket = rig.start_put(program, "key", value);
        while rig.step_where(Event::is_disk) {}
        ticket
    });
    // "Busy" comes at once, and so overtakes the answer that waits for a majority.
    assert!(matches!(rig.programs[program].events.pop(), Some(Event::Request(..))));
    rig.instance(program).shed();
    rig.settle();
    for ticket in tickets {
        rig.instance(program).outcome(&ticket).expect("it needs no tick").unwrap();
    }
}

/// How many requests a waiting write sends in a minute, if each is met with `respond`.
fn requests_in_a_minute(rig: &mut Rig, program: usize, respond: impl Fn(&mut Rig)) -> usize {
    rig.start_put(program, "key", "value");
    while rig.step_where(Event::is_disk) {}
    let is_asked = |_: &u32| {
        rig.instance(program).tick();
        let is_asked = rig.step_where(|it| matches!(it, Event::Request(..)));
        if is_asked {
            respond(rig);
        }
        is_asked
    };
    (0..600).filter(is_asked).count()
}

#[test]
fn a_program_backs_off_until_it_is_answered_and_never_stops_asking() {
    let mut rig = Rig::new(0);
    let program = rig.boot(0).unwrap();
    // The second shows that the first's answer ended its back-off.
    for _ in 0..2 {
        let busy = requests_in_a_minute(&mut rig, program, |rig| {
            rig.programs[program].events.clear();
            rig.instance(program).shed();
        });
        assert!((36..50).contains(&busy), "{busy}");
        rig.put(program, "key", "other").unwrap();
    }

    let to = rig.cells[1].charter.reference();
    rig.cells[0].volumes.insert(VOLUME, VolumeState::Moved { to, moves: 1 });
    let in_a_stuck_move = requests_in_a_minute(&mut rig, program, Rig::settle);
    assert!((36..50).contains(&in_a_stuck_move), "{in_a_stuck_move}");
}

/// Leads to a node at which replays have spent the ration for undated messages.
struct OnlyDated(MemoryLink, Option<Inbox>);

impl Link for OnlyDated {
    fn attach(&mut self, inbox: Inbox) {
        self.0.attach(self.1.insert(inbox).clone());
    }

    fn send(&self, envelope: Envelope<'_>) {
        let date = match stated_source(envelope.body) {
            Some((_, date)) if is_truly_dated(envelope.body) => date,
            _ => MessageDate::of_serial(envelope.tag),
        };
        if date.is_near(SystemTime::now().into()) {
            self.0.send(envelope);
        } else {
            self.1.as_ref().unwrap().receive(Envelope { kind: Kind::Busy, body: &[], ..envelope });
        }
    }

    fn request_tick(&self) {
        self.0.request_tick();
    }
}

#[test]
fn a_program_dates_its_hello_and_what_it_sends_after_a_busy() {
    let mesh = MemoryMesh::new(0);
    let (launch, link) = (mesh.launch("volume"), OnlyDated(mesh.link(), None));
    let volume = Volume::open(launch, MemoryDisk::default(), link, Options::default()).unwrap();
    volume.put(b"key", b"value").unwrap();
}

#[test]
fn an_ack_that_is_under_way_still_counts_after_a_resend_has_been_dated() {
    let mut rig = Rig::new(0);
    let program = rig.boot(0).unwrap();
    let ticket = rig.start_put(program, "key", "value");
    while rig.step_where(Event::is_disk) {}
    rig.instance(program).date_the_next_request(SystemTime::now().into());
    rig.instance(program).shed();
    rig.instance(program).tick();
    while rig.step_where(Event::is_disk) {}
    assert!(matches!(rig.programs[program].events.pop(), Some(Event::Request(..))));
    rig.settle();
    rig.instance(program).outcome(&ticket).expect("the first request was answered").unwrap();
}
