//! What a cell's nodes say to each other, to their logs and to an operator.
//!
//! A host cannot alter the first two, which are authenticated. A node of another release can still
//! send or leave anything, and that must give an error and no panic.

use crate::Target;
use crate::fixture::FIXTURE;
use crate::instant_cell::NONCE;
use crate::recording::RECORDING;
use crate::rejoin::REJOIN;
use std::collections::BTreeMap;
use std::sync::LazyLock;
use tallyguard_node_core::{LogRecord, LogRecordV1, PeerMessage, ReplayedLog};
use tallyguard_protocol::admin::AdminReply;
use tallyguard_protocol::founding::{Charter, Offer, OperatorRecords, draft_recovery};
use tallyguard_protocol::ids::{Hash, MemberId};
use tallyguard_protocol::signed::Statement;
use tallyguard_protocol::testbed::Testbed;
use tallyguard_protocol::token::{Credentials, EnclaveSigned};
use tallyguard_protocol::transfer::FromCell;
use tallyguard_protocol::wire;

const MEMBER: MemberId = MemberId([1; 8]);

pub const PEER_MESSAGE: Target = Target {
    name: "peer_message",
    samples: || {
        assert!(RECORDING.messages.iter().any(PeerMessage::is_bulky), "no snapshot was sent");
        // One of each kind and length. The kind follows the version.
        let resuming = crate::parking::peer_messages();
        let messages = RECORDING.messages.iter().chain(&REJOIN.messages).chain(&resuming);
        let encoded = messages.map(|message| wire::PEER_LINK.encode(message));
        let by_shape: BTreeMap<_, _> = encoded.map(|it| ((it[1], it.len()), it)).collect();
        by_shape.into_values().collect()
    },
    feed: |bytes| {
        let Ok(message) = wire::PEER_LINK.decode::<PeerMessage>(bytes) else { return false };
        let written = wire::PEER_LINK.encode(&message);
        let read_again: PeerMessage = wire::PEER_LINK.decode(&written).unwrap();
        assert_eq!(wire::PEER_LINK.encode(&read_again), written);
        true
    },
};

/// The input is a log's records, without their encryption, as a leaked machine could seal them.
pub const LOG_RECORDS: Target = Target {
    name: "log_records",
    samples: || {
        let logs = RECORDING.logs.values().chain(REJOIN.checkpoints.values());
        logs.map(|log| wire::NODE_LOG.encode(log)).collect()
    },
    feed: |bytes| {
        let Ok(records) = wire::NODE_LOG.decode::<Vec<LogRecord>>(bytes) else { return false };
        ReplayedLog::replay(MEMBER, records).is_ok_and(|log| log.is_some())
    },
};

pub const LOG_RECORDS_V1: Target = Target {
    name: "log_records_v1",
    // Nothing writes this format now, so these are lists of one checkpoint with its fields at zero.
    samples: || {
        let with_rows =
            |rows: &[u8]| [&[1, 1, 0, 0, 0, 32][..], &[0; 32 + 14], rows, &[0; 2]].concat();
        let unknown_volume = [&[1, 1, 16][..], &[0; 16 + 1]].concat();
        vec![with_rows(&[0]), with_rows(&unknown_volume)]
    },
    feed: |bytes| {
        let decoded = wire::NODE_LOG.at(1).decode::<Vec<LogRecordV1>>(bytes);
        decoded
            .and_then(|records| ReplayedLog::replay_v1(MEMBER, records))
            .is_ok_and(|it| it.is_some())
    },
};

/// The input is what a recovery node offers, which one node then signs. Two others are honest.
pub const SIGNED_OFFER: Target = Target {
    name: "signed_offer",
    samples: || {
        HONEST_OFFERS.iter().map(|it| wire::ADMIN.encode(it.statement.unverified())).collect()
    },
    feed: |bytes| {
        let Ok(offer) = wire::ADMIN.decode::<Offer>(bytes) else { return false };
        let old = RECORDING.charter.as_ref().unwrap();
        let offers = [&[recovery_node(0).sign(offer)], &HONEST_OFFERS[1..]].concat();
        let records = OperatorRecords { seats: old.body.rules.seats.clone(), ..<_>::default() };
        draft_recovery(old, &records, &offers, 0).is_ok()
    },
};

/// Each offers every log.
static HONEST_OFFERS: LazyLock<Vec<EnclaveSigned<Offer>>> = LazyLock::new(|| {
    let replay = |(&member, log): (_, &Vec<_>)| ReplayedLog::replay(member, log.clone()).unwrap();
    let offer = Offer {
        nonce: NONCE,
        cell_key: FIXTURE.certificate().key,
        recovering: RECORDING.charter.as_ref().map(Charter::id),
        logs: RECORDING.logs.iter().filter_map(replay).map(|log| log.summary().clone()).collect(),
        later: Vec::new(),
    };
    (0..3).map(|seat| recovery_node(seat).sign(offer.clone())).collect()
});

fn recovery_node(seat: u64) -> Credentials {
    let origin = RECORDING.charter.as_ref().unwrap().body.rules.origin();
    FIXTURE.bed.launch(seat, Testbed::node_manifest(origin))
}

/// Statuses, offers, receipts, and pages of events and volumes.
pub const ADMIN_REPLY: Target = Target {
    name: "admin_reply",
    samples: || {
        let has_events = |it: &_| matches!(it, AdminReply::Events(page) if page.statement.unverified().total > 0);
        assert!(RECORDING.replies.iter().any(has_events), "no event was recorded");
        RECORDING.replies.iter().map(|reply| wire::ADMIN.encode(reply)).collect()
    },
    feed: |bytes| {
        let Ok(reply) = wire::ADMIN.decode::<AdminReply>(bytes) else { return false };
        let Some(claim) = signed_part(&reply) else { return true };
        let mut genuine = RECORDING.replies.iter().filter_map(signed_part);
        let is_believed = claim.is_believed();
        assert!(!is_believed || genuine.any(|it| it.hash() == claim.hash()), "a forgery passed");
        is_believed
    },
};

trait Claim {
    fn is_believed(&self) -> bool;
    fn hash(&self) -> Hash;
}

impl<T: Statement> Claim for FromCell<T> {
    fn is_believed(&self) -> bool {
        self.verify(FIXTURE.authority()).is_ok()
    }

    fn hash(&self) -> Hash {
        self.statement.unverified().hash()
    }
}

/// An offer is checked as a part of an `Install`, in the target `admin`.
fn signed_part(reply: &AdminReply) -> Option<&dyn Claim> {
    match reply {
        AdminReply::Inspection(signed) => Some(&**signed),
        AdminReply::Receipt(signed) => Some(&**signed),
        AdminReply::Review(signed) => Some(&**signed),
        AdminReply::Events(signed) => Some(&**signed),
        AdminReply::DetailedEvents(signed) => Some(&**signed),
        AdminReply::Volumes(signed) => Some(&**signed),
        AdminReply::Moves(signed) => Some(&**signed),
        AdminReply::Naming(signed) => Some(&**signed),
        AdminReply::MovesById(signed) => Some(&**signed),
        AdminReply::Whereabouts(signed) => Some(&**signed),
        AdminReply::Census(signed) => Some(&**signed),
        AdminReply::ClosedFloors(signed) => Some(&**signed),
        AdminReply::Orders(signed) => Some(&**signed),
        AdminReply::Status(_)
        | AdminReply::Parking(_)
        | AdminReply::Offer(_)
        | AdminReply::LoggedFloors(_)
        | AdminReply::LogReport(_)
        | AdminReply::LogPart(_)
        | AdminReply::AwaitingLogs(_)
        | AdminReply::Done
        | AdminReply::NotLeader
        | AdminReply::Refused(_)
        | AdminReply::HaltChallenge(_)
        | AdminReply::Keeper(_)
        | AdminReply::HaltedInMemory(_) => None,
    }
}
