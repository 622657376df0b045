//! What a member leaves in its baton, and how it starts again from that.

use super::Member;
use crate::cell::CellIdentity;
use crate::consensus::Consensus;
use crate::log::ResumableLog;
use crate::marks::MarkKeeper;
use crate::output::Output;
use crate::parking::{BatonMemory, first_number};
use crate::state::{State, StateMachine};
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::planted::Bug;

impl<T> Member<T> {
    /// Starts as a follower, which sits out rounds until it has applied an entry of its own.
    pub fn resume(
        me: MemberId,
        cell: CellIdentity,
        hop: u32,
        BatonMemory { term, vote, admitted }: BatonMemory,
        ResumableLog { state, tail, tips, marks }: ResumableLog,
        now: Duration,
        out: &mut Vec<Output<T>>,
    ) -> Self {
        let term = if Bug::BatonHasNoTerm.is_planted() { 0 } else { term };
        let vote = vote.filter(|_| !Bug::BatonHasNoVote.is_planted());
        let blank = State::blank(&cell.charter.body.rules);
        let mut member = Self::new(me, cell, admitted, blank, now, out);
        member.consensus = Consensus::resume(me, &state, &tail, term, vote);
        member.consensus.marks = MarkKeeper::resume(first_number(hop), marks);
        member.consensus.write_checkpoint(&state, &tips, false, now, out);
        member.state_machine = StateMachine::logged(state);
        member.write_path.resume(tips, first_number(hop));
        member
    }

    pub fn baton_memory(&self) -> BatonMemory {
        let (term, vote) = (self.consensus.term(), self.consensus.vote());
        BatonMemory { term, vote, admitted: self.admitted }
    }

    /// The highest that it has given to a round, a submission or a mark.
    pub fn last_number(&self) -> u64 {
        self.write_path.coordinator.last_number().max(self.consensus.last_mark())
    }

    /// Whether its state may lack something that an earlier launch had applied.
    pub fn is_catching_up(&self) -> bool {
        self.write_path.sits_out()
    }
}
