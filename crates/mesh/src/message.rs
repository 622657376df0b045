//! What nodes send each other over their attested links.

use crate::consensus::{RaftMessage, SnapshotAck, SnapshotPart};
use crate::output::Output;
use crate::presence::Pulse;
use crate::quorum::{Round, Tips, Vote};
use crate::state::Submission;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::keys::CellSecret;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PeerMessage(pub(crate) Message);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Message {
    Pulse(Pulse),
    /// The log admitted the receiver at this index.
    Admit {
        secret: CellSecret,
        index: u64,
    },
    /// The membership that began at this index is over, and the swap that ended it is complete.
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
    /// From a recovery's keeper, to a node that read logs for it.
    WantTips,
    /// The tips of each of those logs.
    Tips(Vec<Tips>),
}

impl PeerMessage {
    /// It may hold thousands of volumes, so encoding it takes a while.
    pub fn is_bulky(&self) -> bool {
        matches!(self.0, Message::Snapshot(_) | Message::Tips(_))
    }
}

impl Message {
    pub fn to<T>(self, to: MemberId) -> Output<T> {
        Output::Send { to, message: PeerMessage(self) }
    }
}
