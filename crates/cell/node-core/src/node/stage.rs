//! How far a launch has come. It only moves on: founding node, stranger, member.

use crate::bootstrap_node::Bootstrapper;
use crate::founding_node::FoundingNode;
use crate::member::Member;
use crate::output::Output;
use crate::quorum::Tips;
use crate::state::State;
use tallyguard_protocol::founding::{Charter, VerifiedCharter};

pub(super) enum NodeStage<T> {
    FoundingNode(Box<FoundingNode>),
    Stranger(Box<Stranger>),
    Member(Box<Member<T>>),
}

/// A node that knows its cell, and waits for the cell to know it.
pub(super) struct Stranger {
    pub charter: VerifiedCharter,
    /// It has only the genesis seats.
    pub state: State,
    /// What it read for the recovery that made this identity, which the bootstrap node needs.
    pub recovered_tips: Vec<Tips>,
    pub bootstrap_node: Option<Bootstrapper>,
}

impl<T> NodeStage<T> {
    pub fn stranger(
        charter: VerifiedCharter,
        recovered_tips: Vec<Tips>,
        bootstrap_node: Option<Bootstrapper>,
        out: &mut Vec<Output<T>>,
    ) -> Self {
        out.push(Output::Chartered(charter.certificate().clone()));
        let state = State::blank(&charter.body.rules);
        Self::Stranger(Box::new(Stranger { charter, state, recovered_tips, bootstrap_node }))
    }

    pub fn cell(&self) -> Option<(&Charter, &State)> {
        match self {
            Self::FoundingNode(_) => None,
            Self::Stranger(stranger) => Some((&stranger.charter, &stranger.state)),
            Self::Member(me) => Some((&me.cell.charter, me.state())),
        }
    }
}
