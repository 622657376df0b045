//! Between our types and the Raft library's, so that no peer's bytes reach its protobuf parser.

use crate::message::RaftMessage;
use crate::state::{Change, Entry, Membership, State};
use raft::eraftpb::{
    self, ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
    EntryType, MessageType,
};
use std::num::NonZeroU64;
use tallyguard_protocol::ids::MemberId;

pub(super) fn raft_id(member: MemberId) -> u64 {
    u64::from_le_bytes(member.0)
}

/// The library says "nobody" with zero.
pub(super) fn member_id(id: u64) -> Option<MemberId> {
    NonZeroU64::new(id).map(|id| MemberId(id.get().to_le_bytes()))
}

/// The only messages that cross a link, by their number there. Forwarded proposals and reads don't.
const KINDS: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgTimeoutNow,
];

impl RaftMessage {
    /// Whether it asks for a vote or a pre-vote, or answers that.
    pub fn is_a_ballot(&self) -> bool {
        use MessageType::{MsgRequestPreVote, MsgRequestPreVoteResponse};
        use MessageType::{MsgRequestVote, MsgRequestVoteResponse};
        let kinds =
            [MsgRequestPreVote, MsgRequestPreVoteResponse, MsgRequestVote, MsgRequestVoteResponse];
        KINDS.get(usize::from(self.kind)).is_some_and(|kind| kinds.contains(kind))
    }

    pub(super) fn from_raft(message: eraftpb::Message) -> Option<Self> {
        Some(Self {
            kind: KINDS.iter().position(|&kind| kind == message.msg_type)? as u8,
            term: message.term,
            index: message.index,
            log_term: message.log_term,
            commit: message.commit,
            commit_term: message.commit_term,
            rejection: message.reject.then_some(message.reject_hint),
            context: message.context,
            entries: message.entries.into_iter().map(entry_from_raft).collect(),
        })
    }

    pub(super) fn into_raft(self) -> Option<eraftpb::Message> {
        Some(eraftpb::Message {
            msg_type: *KINDS.get(usize::from(self.kind))?,
            term: self.term,
            index: self.index,
            log_term: self.log_term,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.rejection.is_some(),
            reject_hint: self.rejection.unwrap_or(0),
            context: self.context,
            entries: self.entries.into_iter().map(entry_into_raft).collect(),
            ..Default::default()
        })
    }
}

/// Our payload rides in an entry's `context`, as the library fills `data` for a change of members.
pub(super) fn entry_from_raft(entry: eraftpb::Entry) -> Entry {
    let changes_members = entry.entry_type == EntryType::EntryConfChangeV2;
    Entry { term: entry.term, index: entry.index, changes_members, payload: entry.context }
}

pub(super) fn entry_into_raft(entry: Entry) -> eraftpb::Entry {
    let entry_type =
        if entry.changes_members { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
    eraftpb::Entry {
        entry_type,
        term: entry.term,
        index: entry.index,
        context: entry.payload,
        ..Default::default()
    }
}

pub(super) fn conf_state(membership: &Membership) -> ConfState {
    ConfState {
        voters: membership.voters.iter().copied().map(raft_id).collect(),
        voters_outgoing: membership.outgoing.iter().copied().map(raft_id).collect(),
        learners: membership.learners().map(|holder| raft_id(holder.peer.member)).collect(),
        ..Default::default()
    }
}

/// Describes `state` to the library. The state itself travels beside the message.
pub(super) fn snapshot_message(term: u64, state: &State) -> eraftpb::Message {
    let mut message =
        eraftpb::Message { msg_type: MessageType::MsgSnapshot, term, ..Default::default() };
    let metadata = message.mut_snapshot().mut_metadata();
    metadata.index = state.index;
    metadata.term = state.term;
    metadata.set_conf_state(conf_state(&state.membership));
    message
}

/// What `change` does to the configuration of `before`.
pub(super) fn conf_change(change: &Change, before: &Membership) -> ConfChangeV2 {
    let step = |change_type, &member: &MemberId| ConfChangeSingle {
        change_type,
        node_id: raft_id(member),
        ..Default::default()
    };
    let mut conf = ConfChangeV2::default();
    match change {
        Change::Admit { peer, .. } => {
            conf.changes.push(step(ConfChangeType::AddLearnerNode, &peer.member))
        }
        Change::Evict(member) => conf.changes.push(step(ConfChangeType::RemoveNode, member)),
        Change::EnterJoint(voters) => {
            // The library's automatic leave can be lost with a leader, so we end changes of voters
            // ourselves.
            conf.transition = ConfChangeTransition::Explicit;
            let added = voters
                .difference(&before.voters)
                .map(|member| step(ConfChangeType::AddNode, member));
            let removed = before
                .voters
                .difference(voters)
                .map(|member| step(ConfChangeType::RemoveNode, member));
            conf.changes = added.chain(removed).collect();
        }
        Change::LeaveJoint => {}
    }
    conf
}
