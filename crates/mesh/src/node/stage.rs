//! How far a launch has come. It only moves on: founding node, stranger, member.

use crate::founding_node::FoundingNode;
use crate::keeper::Bootstrapper;
use crate::member::Member;
use crate::output::Output;
use crate::quorum::Tips;
use crate::state::State;
use tallyguard_protocol::founding::{Charter, VerifiedCharter};

pub(super) enum Stage<T> {
    FoundingNode(Box<FoundingNode>),
    Stranger(Box<Stranger>),
    Member(Box<Member<T>>),
}

/// A node that knows its cell, and waits for the cell to know it.
pub(super) struct Stranger {
    pub charter: VerifiedCharter,
    /// It has only the genesis seats.
    pub state: State,
    /// What it read for the recovery that made this identity, which the keeper needs.
    pub recovered_tips: Vec<Tips>,
    pub keeper: Option<Bootstrapper>,
}

impl<T> Stage<T> {
    pub fn stranger(
        charter: VerifiedCharter,
        recovered_tips: Vec<Tips>,
        keeper: Option<Bootstrapper>,
        out: &mut Vec<Output<T>>,
    ) -> Self {
        out.push(Output::Chartered(charter.card().clone()));
        let state = State::blank(&charter.terms.rules);
        Self::Stranger(Box::new(Stranger { charter, state, recovered_tips, keeper }))
    }

    pub fn cell(&self) -> Option<(&Charter, &State)> {
        match self {
            Self::FoundingNode(_) => None,
            Self::Stranger(stranger) => Some((&stranger.charter, &stranger.state)),
            Self::Member(me) => Some((&me.cell.charter, me.state())),
        }
    }
}
