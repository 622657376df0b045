//! Between a charter's arrival and the first state: a recovery's tips travel to the keeper.

use super::{FIRST_INDEX, Node, Stage};
use crate::message::Message;
use crate::quorum::Tips;
use tallyguard_protocol::ids::MemberId;

impl<T> Node<T> {
    pub(super) fn send_recovered_tips(&mut self, to: MemberId) {
        if let Stage::Stranger(stranger) = &self.stage
            && to == stranger.charter.terms.keeper
        {
            self.out.push(Message::Tips(stranger.recovered_tips.clone()).to(to));
        }
    }

    pub(super) fn take_recovered_tips(&mut self, from: MemberId, logs: &[Tips]) {
        if let Stage::Stranger(stranger) = &mut self.stage
            && let Some(keeper) = &mut stranger.keeper
        {
            keeper.take_tips(from, logs);
            self.found_if_ready();
        }
    }

    /// Starts the cell's log, if this node is the keeper and has all that it waited for.
    pub(super) fn found_if_ready(&mut self) {
        if let Stage::Stranger(stranger) = &mut self.stage
            && let Some(keeper) = stranger.keeper.take_if(|keeper| keeper.is_ready())
        {
            let (secret, mut state) = keeper.first_state();
            // A recovered cell keeps its level, since its founders may be halfway through an upgrade.
            if stranger.charter.terms.recovery.is_none() {
                state.level = self.failure_detector.level;
            }
            self.enter(secret, FIRST_INDEX, Some(state));
        }
    }
}
