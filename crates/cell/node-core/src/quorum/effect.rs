//! Who waits for a coordinator's answer, and what the coordinator asks its member to do.

use super::messages::Round;
use crate::state::{Operation, Row, Submission};
use std::sync::Arc;
use tallyguard_protocol::event::Event;
use tallyguard_protocol::frame::{Answer, Request};
use tallyguard_protocol::ids::{Hash, MemberId, VolumeId};
use tallyguard_protocol::record::Command;

/// Who waits for an answer.
#[derive(Debug, Clone)]
pub(crate) enum Waiter<T> {
    Program(Request, T),
    Inspector { volume: VolumeId, nonce: Hash, ticket: u64 },
}

impl<T> Waiter<T> {
    pub(super) fn volume(&self) -> VolumeId {
        match self {
            Self::Program(request, _) => request.caller.volume,
            Self::Inspector { volume, .. } => *volume,
        }
    }

    /// Its command, if that changes the owner and so belongs in the log.
    pub(super) fn operation(&self) -> Option<Operation> {
        let Self::Program(request, _) = self else { return None };
        let is_advance = matches!(request.command, Command::Advance { .. });
        (request.command.may_change_record() && !is_advance).then(|| request.into())
    }

    pub(super) fn alarm(&self) -> Option<Event> {
        let Self::Program(request, _) = self else { return None };
        Event::reported_in(request)
    }

    /// Whether its answer must show every acked write.
    pub(super) fn reads_the_head(&self) -> bool {
        match self {
            Self::Program(request, _) => !request.command.may_change_record(),
            Self::Inspector { .. } => true,
        }
    }
}

/// What a coordinator asks of its member.
#[derive(Debug)]
pub(crate) enum Effect<T> {
    Answer(T, Answer),
    Inspected {
        volume: VolumeId,
        nonce: Hash,
        ticket: u64,
        row: Row,
    },
    /// There is no room for it.
    Shed(Waiter<T>),
    /// This voter has given up on it. It may still take effect.
    Abandoned(Waiter<T>),
    /// For a voter, which may be this one.
    Ask(MemberId, Round),
    /// For the leader, which may be this voter.
    Submit(Arc<Submission>),
}
