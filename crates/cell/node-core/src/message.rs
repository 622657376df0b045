//! What nodes send each other over their attested links.

use crate::failure_detector::Heartbeat;
use crate::links::LinkReport;
use crate::marks::MARKS_LEVEL;
use crate::parking::SpeaksFor;
use crate::quorum::{Round, Tips, Vote};
use crate::state::{Entry, Row, State, Submission, level_of_request};
use crate::volume_map::Shard;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::{Hash, MemberId, VolumeId};
use tallyguard_protocol::keys::CellSecret;
use tallyguard_protocol::parking::{FounderAnswer, PARKING_LEVEL, RollAnswer};
use tallyguard_protocol::planted::Size;
use tallyguard_protocol::token::EnclaveSigned;

/// The most parts that a member sends past the last that was acked.
pub const SNAPSHOT_WINDOW: usize = 8;
pub(crate) const WINDOW: Size = Size { usual: SNAPSHOT_WINDOW, shrunk: 2 };
/// The most records that are encoded sooner than a thread is started.
const SMALL_PATCH: usize = 512;
/// The level of the messages in which one voter passes on what another has said.
pub(crate) const HEARSAY_LEVEL: u8 = 8;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PeerMessage(pub(crate) Message);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Message {
    Heartbeat(Heartbeat),
    /// The log admitted the receiver at this index.
    Admit {
        secret: CellSecret,
        index: u64,
    },
    /// The admission at this index has ended, and the change of voters that ended it is
    /// complete.
    Dismiss {
        admitted: u64,
    },
    Raft(RaftMessage),
    Snapshot(SnapshotPart),
    SnapshotAck(SnapshotAck),
    Round(Round),
    Vote(Vote),
    /// For the leader to propose.
    Submit(Arc<Submission>),
    /// From a recovery's bootstrap node, to a node that read logs for it.
    WantTips,
    /// The tips of each of those logs.
    Tips(Vec<Tips>),
    /// Between members, in place of a plain heartbeat.
    HeartbeatAndLinks(Heartbeat, LinkReport),
    Committed(CommittedEntries),
    /// Asks for [`Self::Committed`].
    WantCommitted {
        after: u64,
    },
    /// Any member's submission that has not been applied in good time, to be passed to the leader.
    LateSubmission(Arc<Submission>),
    /// From a follower to the leader, which replies with the same number.
    AdminRequest {
        number: u64,
        request: Box<AdminRequest>,
    },
    AdminReply {
        number: u64,
        reply: Box<AdminReply>,
    },
    /// A joiner has records from its old disk, and asks for no more parts of this snapshot.
    WantOutline(SnapshotId),
    SnapshotOutline(SnapshotOutline),
    SnapshotHints(SnapshotHints),
    SnapshotPatch(SnapshotPatch),
    /// Asks any member for a snapshot, if it no longer has the entries after this index.
    WantSnapshot {
        after: u64,
    },
    /// Between members, in place of either other heartbeat. See [`crate::marks`].
    MarkedHeartbeat {
        heartbeat: Heartbeat,
        links: Option<LinkReport>,
        mark: u64,
    },
    /// The nonce of the sender's keeper. See [`crate::parking`].
    CallRoll(Hash),
    RollAnswer(Box<RollAnswer>),
    SpeaksFor(SpeaksFor),
    FounderAnswer(Box<EnclaveSigned<FounderAnswer>>),
    /// Asks a voter to pass a ballot on to one that the sender does not reach.
    BallotFor {
        to: MemberId,
        ballot: RaftMessage,
    },
    /// That ballot, from the voter that passes it on.
    BallotFrom {
        from: MemberId,
        ballot: RaftMessage,
    },
    /// To the leader: this founder has told the sender that it has synced a checkpoint.
    HasWritten(MemberId),
}

impl Message {
    /// The level that a node must read to decode it. Every peer reads the kinds of release 0.4, and
    /// a new kind takes one above the last release's.
    pub fn level(&self) -> u8 {
        match self {
            Self::Heartbeat(_)
            | Self::Admit { .. }
            | Self::Dismiss { .. }
            | Self::Raft(_)
            | Self::Snapshot(_)
            | Self::SnapshotAck(_)
            | Self::Round(_)
            | Self::Vote(_)
            | Self::WantTips
            | Self::Tips(_)
            | Self::Submit(_)
            | Self::LateSubmission(_)
            | Self::HeartbeatAndLinks(..)
            | Self::WantOutline(_)
            | Self::SnapshotOutline(_)
            | Self::SnapshotHints(_)
            | Self::SnapshotPatch(_)
            | Self::WantSnapshot { .. }
            | Self::Committed(_)
            | Self::WantCommitted { .. }
            | Self::AdminReply { .. } => 1,
            Self::AdminRequest { request, .. } => level_of_request(request),
            Self::MarkedHeartbeat { .. } => MARKS_LEVEL,
            Self::CallRoll(_)
            | Self::RollAnswer(_)
            | Self::SpeaksFor(_)
            | Self::FounderAnswer(_) => PARKING_LEVEL,
            Self::BallotFor { .. } | Self::BallotFrom { .. } | Self::HasWritten(_) => HEARSAY_LEVEL,
        }
    }
}

/// What a message binds its sender to, for audits.
#[derive(Debug, Clone, Copy)]
pub enum Pledge {
    Round(u64),
    Vote,
    Mark(u64),
}

impl PeerMessage {
    pub fn pledge(&self) -> Option<Pledge> {
        match &self.0 {
            Message::Round(round) => Some(Pledge::Round(round.number)),
            Message::Vote(_) => Some(Pledge::Vote),
            Message::MarkedHeartbeat { mark, .. } => Some(Pledge::Mark(*mark)),
            _ => None,
        }
    }

    /// The level that a node must read to decode it.
    pub fn level(&self) -> u8 {
        self.0.level()
    }

    /// A host can tell these by their timing. Tests let nothing else through.
    pub fn is_heartbeat(&self) -> bool {
        matches!(
            self.0,
            Message::Heartbeat(_)
                | Message::HeartbeatAndLinks(..)
                | Message::MarkedHeartbeat { .. }
        )
    }

    /// It keeps a follower from campaigning, and brings it no entry.
    pub fn is_raft_without_entries(&self) -> bool {
        matches!(&self.0, Message::Raft(it) if it.entries.is_empty())
    }

    /// It goes round the leader's own links. Tests drop these to keep a voter behind.
    pub fn is_peer_help(&self) -> bool {
        matches!(self.0, Message::Committed(_) | Message::LateSubmission(_))
    }

    pub fn is_submission(&self) -> bool {
        matches!(self.0, Message::Submit(_) | Message::LateSubmission(_))
    }

    /// It may hold thousands of volumes, so encoding it takes a while.
    pub fn is_bulky(&self) -> bool {
        match &self.0 {
            Message::Snapshot(_) | Message::SnapshotOutline(_) | Message::Tips(_) => true,
            Message::SnapshotPatch(patch) => patch.rows.iter().flatten().count() > SMALL_PATCH,
            _ => false,
        }
    }
}

/// It names no sender: that is whoever the link attested.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    pub kind: u8,
    pub term: u64,
    pub index: u64,
    pub log_term: u64,
    pub commit: u64,
    pub commit_term: u64,
    /// The hint, if this is a rejection.
    pub rejection: Option<u64>,
    pub context: bytes::Bytes,
    pub entries: Vec<Entry>,
}

/// Entries that the sender has applied. With none, it says how far the sender has applied.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct CommittedEntries {
    /// The term of the last entry that the sender has applied.
    pub term: u64,
    /// The index and term of the entry before the first.
    pub after: u64,
    pub after_term: u64,
    pub entries: Vec<Entry>,
}

/// The term is the sender's. Every member has the same state at one index.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SnapshotId {
    pub term: u64,
    pub index: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct SnapshotPart {
    pub name: SnapshotId,
    pub number: usize,
    pub shards: Vec<Shard<Row>>,
    /// The last part has the rest of the state.
    pub rest: Option<Box<State>>,
}

impl SnapshotPart {
    pub fn level(&self) -> Option<u8> {
        self.rest.as_ref().map(|state| state.level)
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SnapshotAck {
    pub name: SnapshotId,
    pub parts: usize,
}

/// All of a snapshot but its records.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct SnapshotOutline {
    pub name: SnapshotId,
    /// How many parts came before it.
    pub parts: usize,
    /// How many shards the snapshot has in all.
    pub shards: usize,
    pub rest: Box<State>,
}

/// Asks for the shards with these numbers, less the buckets that the joiner seems to have.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct SnapshotHints {
    pub name: SnapshotId,
    pub numbers: Range<usize>,
    /// The start of each bucket's hash.
    pub hints: Vec<[u8; 4]>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct SnapshotPatch {
    pub name: SnapshotId,
    /// The number of its first shard.
    pub first: usize,
    /// One bit for each bucket.
    pub replaced: Vec<u8>,
    /// For each shard, the records of the buckets that are replaced.
    pub rows: Vec<Vec<(VolumeId, Row)>>,
    /// The hash of the other buckets' hashes.
    pub kept: Hash,
}
