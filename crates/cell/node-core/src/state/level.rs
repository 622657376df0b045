//! Which kinds of entry a cell may use while its members run different releases.
//!
//! Each kind has a level, and each node says up to which level it reads. A cell uses no kind above
//! its own level. That rises, by an entry, once every voter and learner reads the next, and from
//! then on the cell admits no node that reads less. A change to what an existing kind does takes
//! effect at a level too, so that every release makes the same state of the same log.

use super::{Body, Entry};
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::naming::CREATIONS_FROM_LEVEL;
use tallyguard_protocol::order::Action;

/// The highest level that this release reads.
pub const LEVEL: u8 = 8;

impl Body {
    /// The level that a node must read to understand it. A new kind takes one above the last release's.
    pub fn level(&self) -> u8 {
        match self {
            Self::Submission(submission) => submission.level(),
            Self::Empty
            | Self::Change(_)
            | Self::Import(_)
            | Self::Delivered(_)
            | Self::Activate(_) => 1,
            Self::Order(vetted) => level_of(&vetted.signed.unverified().action),
            Self::StampEvents(_) => 3,
            Self::Enter(_) => 5,
            Self::Create(_) => CREATIONS_FROM_LEVEL,
            Self::RaiseLevel(level) => *level,
        }
    }
}

/// The level that a leader must read to decode `request`, when a follower passes it on.
pub(crate) fn level_of_request(request: &AdminRequest) -> u8 {
    let order = match request {
        AdminRequest::Order(order) => Some(&**order),
        AdminRequest::Enter(_) => return 5,
        AdminRequest::Create(_) => return CREATIONS_FROM_LEVEL,
        AdminRequest::Import(batch) => {
            batch.statement.unverified().order.as_ref().map(|it| &it.signed)
        }
        _ => None,
    };
    order.map_or(1, |order| level_of(&order.unverified().action))
}

fn level_of(action: &Action) -> u8 {
    match action {
        Action::AddSeat(_)
        | Action::RemoveSeat(_)
        | Action::SetVoters(_)
        | Action::Permit(_)
        | Action::CancelPermit
        | Action::NodeFloor(_)
        | Action::ProgramFloor { .. }
        | Action::SignerFloor(_)
        | Action::Destroy(_)
        | Action::Move { .. } => 1,
        Action::Resend { .. }
        | Action::SetProgram { .. }
        | Action::VolumeLimit(_)
        | Action::DestroyNamed(_)
        | Action::RevokeMachine(_) => 2,
        Action::Skip => 3,
        Action::Enter { .. } => 4,
        Action::Restrict | Action::Tag { .. } => 5,
        Action::MoveById { .. } | Action::CellLeaves(_) => 5,
        Action::EndMovesTo(_) => 6,
    }
}

impl Entry {
    pub fn is_readable_at(&self, level: u8) -> bool {
        self.body().is_ok_and(|body| body.level() <= level)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_protocol::wire::LOG_ENTRY;

    #[test]
    fn an_entry_of_an_unknown_kind_version_or_level_is_unreadable() {
        let is_readable = |payload: Vec<u8>| {
            Entry { term: 1, index: 2, changes_members: false, payload: payload.into() }
                .is_readable_at(LEVEL)
        };
        assert!(is_readable(LOG_ENTRY.encode(&Body::RaiseLevel(LEVEL))));
        assert!(!is_readable(LOG_ENTRY.encode(&Body::RaiseLevel(LEVEL + 1))));
        assert!(!is_readable(LOG_ENTRY.at(LOG_ENTRY.version + 1).encode(&Body::Delivered(1))));
        assert!(!is_readable(vec![LOG_ENTRY.version, 99]));
    }
}
