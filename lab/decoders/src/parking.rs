//! What nodes and keepers say to each other, and the log that a resuming launch replays.
//!
//! Their link is authenticated, but a retired key's enclave can be at either end of it.

use crate::Target;
use crate::fixture::FIXTURE;
use crate::recording::RECORDING;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tallyguard_node_core::{
    AttestedPeer, Keeper, LinkMemory, LogRecord, Node, Output, PeerMessage, ResumableLog, Start,
};
use tallyguard_protocol::cell::Seated;
use tallyguard_protocol::disk::{LogLink, SyncedLog};
use tallyguard_protocol::ids::{Hash, MachineTag, MemberId};
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::parking::{
    Baton, CellRules, FounderAnswer, FromKeeper, PARKING_LEVEL, Parked, Presence, RollAnswer,
    ToKeeper,
};
use tallyguard_protocol::token::EnclaveSigned;
use tallyguard_protocol::wire::{KEEPER_LINK, NODE_LOG};

/// The input is all that a launch without the secret sends to a keeper that holds a baton. Only
/// the one genuine answer to its roll call may get it that baton.
pub const TO_KEEPER: Target = Target {
    name: "to_keeper",
    samples: || {
        let mut undone = requests();
        undone.insert(undone.len() - 2, ToKeeper::GiveBack(parked()));
        [requests(), undone, requests_beside_a_founder(1, |_| {})]
            .map(|it| KEEPER_LINK.encode(&it))
            .into()
    },
    feed: |bytes| {
        let Ok(messages) = KEEPER_LINK.decode::<Vec<ToKeeper>>(bytes) else { return false };
        let (mut keeper, mut has_the_right) = (keeper_with_a_baton(), false);
        let mut link = keeper.open_link();
        for message in messages {
            has_the_right |= match &message {
                ToKeeper::Count(answer) => answer.is_genuine(&FIXTURE.cell.secret),
                ToKeeper::Park { baton, .. } => has_the_secret(baton),
                _ => false,
            };
            if let Some(FromKeeper::Baton(baton)) = keeper.receive(&PEERS[0], &mut link, message) {
                assert!(has_the_right || !has_the_secret(&baton), "the keeper was fooled");
            }
        }
        true
    },
};

/// The input is all that a keeper sends to a launch that has yet to join.
pub const FROM_KEEPER: Target = Target {
    name: "from_keeper",
    samples: || vec![KEEPER_LINK.encode(&replies(requests()))],
    feed: |bytes| KEEPER_LINK.decode(bytes).map(tell_a_launch).is_ok(),
};

/// The input is a log's records. A launch replays them before it knows whether their hash is right.
pub const PARKED_LOG: Target = Target {
    name: "parked_log",
    samples: crate::cell::LOG_RECORDS.samples,
    feed: |bytes| {
        let records = NODE_LOG.decode::<Vec<LogRecord>>(bytes).ok();
        records.and_then(ResumableLog::replay).is_some()
    },
};

/// What a launch sends to a peer while it resumes.
pub fn peer_messages() -> Vec<PeerMessage> {
    tell_a_launch(replies(requests()))
}

/// A launch on each of two seats.
static PEERS: LazyLock<[AttestedPeer; 2]> = LazyLock::new(|| {
    [0, 1].map(|seat| {
        let launch = &FIXTURE.cell.nodes[seat];
        let (origin, key) = (&launch.identity().manifest.origin, launch.identity().key.exchange);
        AttestedPeer::attest(&launch.token, origin, Some(&key.0[..])).unwrap()
    })
});

fn voter(seat: u8) -> MemberId {
    MemberId([seat + 1; 8])
}

fn parked() -> Parked {
    let (start, end) = (LogLink::FIRST, LogLink::FIRST.after(b"frame"));
    let log = SyncedLog { checkpoint: 2, contents: Hash([3; 32]), start, end };
    Parked { cell: FIXTURE.cell.charter.id(), member: voter(0), hop: 1, log }
}

fn rules() -> CellRules {
    let seats = FIXTURE.cell.charter.body.rules.seats.iter();
    CellRules {
        index: 9,
        level: PARKING_LEVEL,
        voter_sets: vec![(0..3).map(|it| Seated { seat: it.into(), member: voter(it) }).collect()],
        seats: seats.map(|seat| (seat.id, MachineTag::new(seat.machine))).collect(),
        ..CellRules::default()
    }
}

fn park() -> ToKeeper {
    let Parked { cell, member, hop, log } = parked();
    let baton = Baton {
        cell,
        certificate: FIXTURE.certificate().clone(),
        member,
        hop,
        security_version: 1,
        signer_serial: 1,
        secret: FIXTURE.cell.secret.clone(),
        rules: rules(),
        // Format 1, term 7, no vote, and admitted at entry 1.
        memory: vec![1, 7, 0, 1],
    };
    ToKeeper::Park { baton: Box::new(baton), log, end_file: b"the end".into() }
}

fn keeper_with_a_baton() -> Keeper {
    let mut keeper = Keeper::new(&FIXTURE.cell.nodes[0], Secret::from_bytes([4; 32]));
    keeper.receive(&PEERS[0], &mut LinkMemory::default(), park());
    keeper
}

/// The first, and the nonce that it gets.
fn roll_call() -> (ToKeeper, Hash) {
    let call = ToKeeper::CallRoll { cell: parked().cell, number: 1, level: PARKING_LEVEL };
    let Some(FromKeeper::Tally(tally)) =
        keeper_with_a_baton().receive(&PEERS[0], &mut LinkMemory::default(), call.clone())
    else {
        panic!("the keeper holds a baton")
    };
    (call, tally.nonce)
}

/// One of each kind but a founder's answer, in an order that takes the baton.
fn requests() -> Vec<ToKeeper> {
    let (cell, secret, (call, nonce)) = (parked().cell, &FIXTURE.cell.secret, roll_call());
    let answer = RollAnswer::new(secret, nonce, voter(1), Presence::Parked, &rules());
    let mut again = park();
    if let ToKeeper::Park { baton, .. } = &mut again {
        baton.hop += 1;
    }
    vec![
        ToKeeper::List,
        ToKeeper::Answer { cell, nonce, asker: PEERS[1].member },
        ToKeeper::Forget { cell, except: vec![voter(0)], generations_below: 0 },
        call.clone(),
        ToKeeper::Count(Box::new(answer)),
        ToKeeper::Take(parked()),
        call,
        again,
        ToKeeper::End { cell },
    ]
}

/// They take a baton by whose rules the second machine's launch is the founder on `seat`.
fn requests_beside_a_founder(
    seat: usize,
    meddle: impl Fn(&mut EnclaveSigned<FounderAnswer>),
) -> Vec<ToKeeper> {
    let (mut again, hop) = (park(), 2);
    if let ToKeeper::Park { baton, .. } = &mut again {
        (baton.hop, baton.rules.index) = (hop, 10);
        baton.rules.voter_sets[0][seat].member = PEERS[1].member;
    }
    let (call, nonce) = roll_call();
    let mut answer = Box::new(FIXTURE.cell.nodes[1].sign(FounderAnswer { nonce }));
    meddle(&mut answer);
    vec![again, call, ToKeeper::CountFounder(answer), ToKeeper::Take(Parked { hop, ..parked() })]
}

fn replies(requests: Vec<ToKeeper>) -> Vec<FromKeeper> {
    let mut keeper = keeper_with_a_baton();
    let mut link = keeper.open_link();
    requests.into_iter().filter_map(|it| keeper.receive(&PEERS[0], &mut link, it)).collect()
}

fn has_the_secret(baton: &Baton) -> bool {
    baton.secret.signing().public() == FIXTURE.certificate().key
}

/// Returns what the launch sends to its one peer.
fn tell_a_launch(messages: Vec<FromKeeper>) -> Vec<PeerMessage> {
    let [mut node, mut peer] = [0, 1].map(|seat| {
        let start = Start::Join(FIXTURE.cell.charter.clone());
        let node =
            Node::<()>::new(Arc::new(FIXTURE.node(seat)), start, Secret::from_bytes([5; 32]));
        let mut node = node.unwrap();
        node.link_up(PEERS[1 - seat]);
        node
    });
    node.keeper_up(PEERS[0]);
    let (mut outputs, mut sent) = (Vec::new(), Vec::new());
    peer.poll(Duration::ZERO, &mut outputs);
    for output in outputs.drain(..) {
        if let Output::Send { message, .. } = output {
            node.receive(PEERS[1].member, message);
        }
    }
    let is_true = |it: &FromKeeper| matches!(it, FromKeeper::Baton(it) if has_the_secret(it));
    let may_resume = messages.iter().any(is_true);
    for (turn, message) in (1..50).zip(messages) {
        node.hear_keeper(message);
        node.poll(Duration::from_millis(20 * turn), &mut outputs);
        node.take_note();
        for output in outputs.drain(..) {
            match output {
                Output::Send { message, .. } => sent.push(message),
                Output::ToKeeper(ToKeeper::List) => {
                    node.hear_keeper(FromKeeper::Parked(Vec::new()))
                }
                Output::Resumed(_) => assert!(may_resume, "the launch was fooled"),
                Output::ReadLog(parked) => {
                    let records = RECORDING.logs.values().next().unwrap().clone();
                    node.take_log(parked, ResumableLog::replay(records));
                }
                _ => {}
            }
        }
    }
    sent
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_samples_resume_a_member_and_have_every_kind_of_peer_message() {
        let sent = format!("{:?}", peer_messages());
        assert!(["CallRoll", "RollAnswer", "SpeaksFor"].iter().all(|kind| sent.contains(kind)));
    }

    /// Keepers outlive releases. If this fails, a new node could not use the keeper beside it.
    #[test]
    fn what_keepers_read_and_send_never_changes() {
        let bytes = KEEPER_LINK.encode(&(requests(), replies(requests())));
        assert_eq!(format!("{:.16}", Hash::of_image(&bytes)), "1c49505938f4fb01");
        let bytes = KEEPER_LINK.encode(&requests_beside_a_founder(1, |_| {}));
        assert_eq!(format!("{:.16}", Hash::of_image(&bytes)), "7567f592ce70648c");
        let [take, mut give_back] =
            [ToKeeper::Take, ToKeeper::GiveBack].map(|it| KEEPER_LINK.encode(&it(parked())));
        assert_eq!(std::mem::replace(&mut give_back[1], take[1]), 9);
        assert_eq!(give_back, take);
    }

    #[test]
    fn a_founders_answer_counts_only_if_it_is_fresh_attested_and_from_that_voters_machine() {
        let takes_the_baton = |requests: Vec<ToKeeper>| {
            replies(requests).iter().any(|reply| matches!(reply, FromKeeper::Baton(_)))
        };
        assert!(takes_the_baton(requests_beside_a_founder(1, |_| {})));
        assert!(!takes_the_baton(requests_beside_a_founder(2, |_| {})));
        let meddlers: [fn(&mut EnclaveSigned<FounderAnswer>); 4] = [
            |it| *it = FIXTURE.cell.nodes[1].sign(FounderAnswer { nonce: Hash([0; 32]) }),
            |it| *it = FIXTURE.cell.nodes[2].sign(*it.statement.unverified()),
            |it| it.statement = FIXTURE.cell.nodes[2].sign(*it.statement.unverified()).statement,
            |it| {
                // A token ends with its machine's signature.
                let mut token = KEEPER_LINK.encode(&it.token);
                *token.last_mut().unwrap() ^= 1;
                it.token = KEEPER_LINK.decode(&token).unwrap();
            },
        ];
        assert!(!meddlers.iter().any(|it| takes_the_baton(requests_beside_a_founder(1, it))));
    }

    /// A retired key's enclave parks a baton of its own making, and then takes the true one.
    #[test]
    fn a_forged_baton_vouches_for_no_answer_and_changes_no_rules() {
        let mut forged = park();
        let ToKeeper::Park { baton, .. } = &mut forged else { unreachable!() };
        baton.secret = tallyguard_protocol::keys::CellSecret::new(Secret::from_bytes([6; 32]));
        (baton.member, baton.rules.index) = (voter(7), 99);
        baton.rules.voter_sets[0].truncate(1);
        let call = ToKeeper::CallRoll { cell: parked().cell, number: 1, level: PARKING_LEVEL };
        assert!((TO_KEEPER.feed)(&KEEPER_LINK.encode(&vec![
            forged,
            call,
            ToKeeper::Take(parked())
        ])));
    }
}
