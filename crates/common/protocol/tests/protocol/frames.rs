use proptest::prelude::*;
use tallyguard_protocol::cell::CellRef;
use tallyguard_protocol::envelope::{Envelope, HEADER_LEN, Kind};
use tallyguard_protocol::frame::{Answer, BadFrame, Caller, MAX_FRAME, SessionRoot};
use tallyguard_protocol::ids::{
    CellId, Digest, MachineTag, OwnerId, ProgramId, PublicKey, Route, VolumeId,
};
use tallyguard_protocol::keys::{CellSecret, Secret};
use tallyguard_protocol::record::{Command, Record, Sender, VolumeState};
use tallyguard_protocol::short_reply::ShortReply;
use tallyguard_protocol::wire::Malformed;

const LONGEST: Command = Command::Advance { counter: u64::MAX, digest: Digest([9; 32]) };

fn cell(number: u8) -> SessionRoot {
    SessionRoot::new(&CellSecret::new(Secret::from_bytes([number; 32])))
}

/// A caller with the longest encoding.
fn caller(owner: u8) -> Caller {
    Caller {
        volume: VolumeId([1; 16]),
        sender: Sender { owner: OwnerId([owner; 16]), security_version: u32::MAX, native: true },
        machine: MachineTag([2; 8]),
        program: ProgramId([3; 8]),
        signer_serial: u32::MAX,
    }
}

/// A request from `caller(1)` to `cell(1)`, and the reply that gives `answer`.
fn exchange(answer: Answer) -> (Vec<u8>, Vec<u8>) {
    let (mut request, mut reply) = (Vec::new(), Vec::new());
    cell(1).session(caller(1)).seal_request(u64::MAX, LONGEST, &mut request);
    cell(1).open_request(&request).unwrap().1.seal(answer, &mut reply);
    (request, reply)
}

fn with_each_bit_flipped(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..bytes.len() * 8).map(|bit| {
        let mut altered = bytes.to_vec();
        altered[bit / 8] ^= 1 << (bit % 8);
        altered
    })
}

/// What [`LONGEST`] from `caller(1)` makes of its volume.
const ADVANCED: Record = Record {
    counter: u64::MAX,
    digest: Digest([9; 32]),
    owner: Some(OwnerId([1; 16])),
    epoch: u64::MAX,
    security_version: u32::MAX,
    moves: u32::MAX,
};

#[test]
fn a_short_reply_is_restored_exactly_or_not_believed() {
    let live = |record| Answer::VolumeState(VolumeState::Live(record));
    let (request, whole) = exchange(live(ADVANCED));
    let (opened, reply_to) = cell(1).open_request(&request).unwrap();
    let mut short = Vec::new();
    ShortReply::new(&opened, live(ADVANCED)).unwrap().seal(&reply_to, live(ADVANCED), &mut short);
    let restored = |short: &[u8], request: &[u8]| {
        let mut frame = Vec::new();
        ShortReply::restore(short, request, &mut frame).ok().map(|()| frame)
    };
    assert_eq!(restored(&short, &request), Some(whole.clone()));

    let session = cell(1).session(caller(1));
    let altered_replies = with_each_bit_flipped(&short).map(|short| restored(&short, &request));
    let altered_requests = with_each_bit_flipped(&request).map(|it| restored(&short, &it));
    for frame in altered_replies.chain(altered_requests).flatten() {
        assert!(frame == whole || session.open_reply(&frame).is_err());
    }

    for other in [
        Record { counter: 7, ..ADVANCED },
        Record { digest: Digest([8; 32]), ..ADVANCED },
        Record { owner: None, ..ADVANCED },
        Record { security_version: 7, ..ADVANCED },
    ] {
        assert_eq!(ShortReply::new(&opened, live(other)), None);
    }
}

#[test]
fn the_longest_frames_fit_and_a_reply_names_its_request() {
    let to = CellRef { id: CellId([1; 32]), route: Route([1; 8]) };
    for volume_state in [VolumeState::Live(ADVANCED), VolumeState::Moved { to, moves: u32::MAX }] {
        let (request, reply) = exchange(Answer::VolumeState(volume_state));
        assert!(request.len().max(reply.len()) <= MAX_FRAME);
        let reply = cell(1).session(caller(1)).open_reply(&reply).unwrap();
        assert_eq!((reply.serial, reply.answer), (u64::MAX, Answer::VolumeState(volume_state)));
        assert!(request.ends_with(&reply.request.0));
    }
}

#[test]
fn no_altered_frame_is_believed() {
    let (request, reply) = exchange(Answer::SignerRetired);
    let (cell, session) = (cell(1), cell(1).session(caller(1)));
    assert!(with_each_bit_flipped(&request).all(|frame| cell.open_request(&frame).is_err()));
    assert!(with_each_bit_flipped(&reply).all(|frame| session.open_reply(&frame).is_err()));
}

#[test]
fn a_frame_is_good_for_one_cell_one_launch_and_one_direction() {
    let (request, reply) = exchange(Answer::SignerRetired);
    assert_eq!(cell(2).open_request(&request).err(), Some(BadFrame::Forged));
    assert_eq!(cell(1).session(caller(2)).open_reply(&reply), Err(BadFrame::Forged));
    assert_eq!(cell(1).session(caller(1)).open_reply(&request), Err(BadFrame::Forged));
}

#[test]
fn an_oversized_envelope_is_refused_by_its_header() {
    let mut bytes = Vec::new();
    let body = &[0; MAX_FRAME + 1];
    Envelope { kind: Kind::Request, route: Route([0; 8]), tag: 0, body }.write(&mut bytes);
    let refusal = Malformed::TooLarge { found: MAX_FRAME + 1, limit: MAX_FRAME };
    assert_eq!(Envelope::read(&mut &bytes[..HEADER_LEN]), Err(refusal));
}

proptest! {
    #![proptest_config(crate::seeded())]

    #[test]
    fn an_envelope_is_read_only_once_it_has_all_arrived(
        tag: u64,
        body in proptest::collection::vec(any::<u8>(), 0..=MAX_FRAME),
    ) {
        let envelope = Envelope { kind: Kind::Reply, route: Route([5; 8]), tag, body: &body };
        let mut bytes = Vec::new();
        envelope.write(&mut bytes);
        for arrived in 0..bytes.len() {
            let mut input = &bytes[..arrived];
            prop_assert_eq!(Envelope::read(&mut input), Ok(None));
            prop_assert_eq!(input.len(), arrived);
        }
        bytes.push(0xff);
        let mut input = &bytes[..];
        prop_assert_eq!(Envelope::read(&mut input), Ok(Some(envelope)));
        prop_assert_eq!(input, [0xff]);
    }
}

#[test]
fn no_program_can_have_a_record_charged_to_a_key_of_its_choice() {
    let (mut request, create) = (Vec::new(), Command::Create { key: PublicKey([1; 32]) });
    cell(1).session(caller(1)).seal_request(1, create, &mut request);
    assert_eq!(cell(1).open_request(&request).err(), Some(Malformed::Encoding.into()));
}
