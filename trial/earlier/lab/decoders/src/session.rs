//! What passes between a program and the mesh.

use crate::fixture::FIXTURE;
use crate::{Target, masked};
use std::sync::LazyLock;
use tallyguard_protocol::duty::Duty;
use tallyguard_protocol::envelope::{Envelope, Kind, RoutingHint};
use tallyguard_protocol::frame::Answer;
use tallyguard_protocol::handshake::{Initiator, Responder};
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::record::{Command, Record, VolumeState};
use tallyguard_protocol::timing::Timing;
use tallyguard_protocol::wire;

static RESPONDER: LazyLock<Responder> = LazyLock::new(|| {
    Responder::new(&FIXTURE.cell.nodes[0], FIXTURE.certificate().clone(), &FIXTURE.cell.secret)
});

pub const ENVELOPES: Target = Target {
    name: "envelopes",
    samples: || {
        let (route, mut stream) = (FIXTURE.certificate().lineage.route(), Vec::new());
        let hint =
            wire::ENVELOPE.encode(&RoutingHint { answers_hellos: true, serves: true, term: 3 });
        for (kind, body) in [(Kind::RoutingHint, &hint), (Kind::Request, &requests()[0])] {
            Envelope { kind, route, tag: 1, body }.write(&mut stream);
        }
        vec![stream]
    },
    feed: |bytes| {
        let (mut unread, mut rewritten) = (bytes, Vec::new());
        while let Ok(Some(envelope)) = Envelope::read(&mut unread) {
            assert!(envelope.body.len() <= envelope.kind.max_body());
            let _ = wire::ENVELOPE.decode::<RoutingHint>(envelope.body);
            let _ = wire::ENVELOPE.decode::<Timing>(envelope.body);
            let _ = wire::ENVELOPE.decode::<Duty>(envelope.body);
            envelope.write(&mut rewritten);
        }
        assert_eq!([&rewritten, unread].concat(), bytes);
        unread.is_empty()
    },
};

pub const REQUEST: Target = Target {
    name: "request",
    samples: requests,
    feed: |bytes| only_genuine(FIXTURE.sessions.open_request(bytes).is_ok(), bytes, requests),
};

pub const REPLY: Target = Target {
    name: "reply",
    samples: replies,
    feed: |bytes| only_genuine(FIXTURE.session.open_reply(bytes).is_ok(), bytes, replies),
};

pub const HELLO: Target = Target {
    name: "hello",
    samples: || vec![initiator().hello().to_vec()],
    feed: |bytes| {
        let Ok((_, Ok(caller))) = RESPONDER.answer(bytes) else { return false };
        assert_eq!(&caller, FIXTURE.session.caller());
        true
    },
};

/// A welcome is good for one handshake, so the input is a mask laid over a fresh one.
pub const WELCOME: Target = Target {
    name: "welcome",
    samples: || vec![vec![0; RESPONDER.answer(initiator().hello()).unwrap().0.len()]],
    feed: |mask| {
        let mut initiator = initiator();
        let (genuine, _) = RESPONDER.answer(initiator.hello()).unwrap();
        let offered = masked(&genuine, mask);
        let accepted = initiator.finish(&offered).is_ok();
        assert_eq!(accepted, offered == genuine);
        accepted
    },
};

fn only_genuine(accepted: bool, bytes: &[u8], genuine: fn() -> Vec<Vec<u8>>) -> bool {
    assert!(!accepted || genuine().iter().any(|frame| frame == bytes), "a forgery passed");
    accepted
}

fn initiator() -> Initiator {
    Initiator::new(&FIXTURE.program, FIXTURE.certificate().reference()).unwrap()
}

fn requests() -> Vec<Vec<u8>> {
    let digest = Digest([7; 32]);
    let commands = [
        Command::Head,
        Command::Claim { epoch: 9, digest },
        Command::Advance { counter: 1 << 40, digest },
        Command::Destroy,
    ];
    let seal = |command| {
        let mut frame = Vec::new();
        FIXTURE.session.seal_request(1, command, &mut frame);
        frame
    };
    commands.map(seal).into()
}

fn replies() -> Vec<Vec<u8>> {
    let (_, reply_to) = FIXTURE.sessions.open_request(&requests()[0]).unwrap();
    let seal = |answer| {
        let mut frame = Vec::new();
        reply_to.seal(answer, &mut frame);
        frame
    };
    let live = Answer::VolumeState(VolumeState::Live(Record::UNBORN));
    [live, Answer::VersionTooLow { floor: 2 }].map(seal).into()
}
