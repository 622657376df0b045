//! What reaches a store from its callers before they are known, and from its agent.

use crate::fixture::FIXTURE;
use crate::{Target, masked};
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::frame::Answer;
use tallyguard_protocol::handshake::Responder;
use tallyguard_protocol::head_reader::{HeadReader, ReadHead};
use tallyguard_protocol::record::{Record, VolumeState};
use tallyguard_protocol::store_link::StoreLink;
use tallyguard_protocol::token::Credentials;

const MESSAGE: &[u8] = b"the program's first message";
const HEAD: Record = Record { counter: 7, ..Record::UNBORN };

static STORE: LazyLock<Arc<Credentials>> =
    LazyLock::new(|| FIXTURE.bed.launch_store(&FIXTURE.cell.charter, 0).into());
static PROGRAM: LazyLock<Credentials> = LazyLock::new(|| {
    let bed = &FIXTURE.bed;
    bed.launch_with_copies(&FIXTURE.cell.charter, 1, "keys", &bed.group(1, &[0, 1, 2]))
});

/// A store's end of a link, and the rest of what a program sends it.
fn half_open() -> (StoreLink, Vec<u8>) {
    let mut near = StoreLink::dial(&PROGRAM, STORE.identity().machine);
    let mut far = StoreLink::accept(&STORE);
    near.send(MESSAGE);
    far.receive(&near.take_output()).unwrap();
    near.receive(&far.take_output()).unwrap();
    (far, near.take_output())
}

/// A link's bytes are good for one handshake, so the input is also a mask laid over fresh ones.
pub const STORE_LINK: Target = Target {
    name: "store_link",
    samples: || vec![vec![0; half_open().1.len()]],
    feed: |mask| {
        let dialled = StoreLink::dial(&PROGRAM, STORE.identity().machine);
        for mut fresh in [StoreLink::accept(&STORE), dialled] {
            fresh.receive(mask).ok();
            assert_eq!(fresh.peer(), None);
        }
        let (mut far, genuine) = half_open();
        let offered = masked(&genuine, mask);
        far.receive(&offered).ok();
        let heard = far.next_message();
        assert!(heard.as_ref().is_none_or(|it| it == MESSAGE && offered.starts_with(&genuine)));
        heard.is_some()
    },
};

/// A reader that has a session and has asked for a head, and the cell's answer.
fn asking() -> (HeadReader, Vec<u8>) {
    let (cell, mut answer) = (&FIXTURE.cell, Vec::new());
    let mut reader = HeadReader::new(STORE.clone(), &FIXTURE.bed.secret());
    reader.ask(&CopiedVolume::of_launch(&PROGRAM).unwrap(), 1, Duration::ZERO);
    let sent = reader.take_output();
    let hello = Envelope::read(&mut &sent[..]).unwrap().unwrap();
    let node = Responder::new(&cell.nodes[0], FIXTURE.certificate().clone(), &cell.secret);
    let body = &node.answer(hello.body).unwrap().0;
    reader.receive(Envelope { kind: Kind::Welcome, body, ..hello }, Duration::ZERO);

    let sent = reader.take_output();
    let request = Envelope::read(&mut &sent[..]).unwrap().unwrap();
    let (_, reply_to) = FIXTURE.sessions.open_request(request.body).unwrap();
    Envelope::write_with(Kind::Reply, request.route, request.tag, &mut answer, |out| {
        reply_to.seal(Answer::VolumeState(VolumeState::Live(HEAD)), out);
    });
    (reader, answer)
}

pub const HEAD_READER: Target = Target {
    name: "head_reader",
    samples: || vec![vec![0; asking().1.len()]],
    feed: |mask| {
        let (mut reader, genuine) = asking();
        let mut unread = &masked(&genuine, mask)[..];
        while let Ok(Some(envelope)) = Envelope::read(&mut unread) {
            reader.receive(envelope, Duration::ZERO);
        }
        let heard = reader.next_reading();
        assert!(heard.is_none_or(|it| it.head == ReadHead::Live(HEAD)), "a forgery passed");
        heard.is_some()
    },
};
