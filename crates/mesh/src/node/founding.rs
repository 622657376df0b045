//! Between a charter's arrival and the first state: a recovery's tips travel to the bootstrap node.

use super::{FIRST_INDEX, Node, NodeStage};
use crate::message::Message;
use crate::quorum::Tips;
use tallyguard_protocol::ids::MemberId;

impl<T> Node<T> {
    pub(super) fn send_recovered_tips(&mut self, to: MemberId) {
        if let NodeStage::Stranger(stranger) = &self.stage
            && to == stranger.charter.body.bootstrap_node
        {
            self.out.push(Message::Tips(stranger.recovered_tips.clone()).to(to));
        }
    }

    pub(super) fn take_recovered_tips(&mut self, from: MemberId, logs: &[Tips]) {
        if let NodeStage::Stranger(stranger) = &mut self.stage
            && let Some(bootstrap_node) = &mut stranger.bootstrap_node
        {
            bootstrap_node.take_tips(from, logs);
            self.found_if_ready();
        }
    }

    /// Starts the cell's log, if this node is the bootstrap node and has all that it waited for.
    pub(super) fn found_if_ready(&mut self) {
        if let NodeStage::Stranger(stranger) = &mut self.stage
            && let Some(bootstrap_node) =
                stranger.bootstrap_node.take_if(|bootstrap_node| bootstrap_node.is_ready())
        {
            let (secret, mut state) = bootstrap_node.first_state();
            // A recovered cell keeps its level, since its founders may be halfway through an upgrade.
            if stranger.charter.body.recovery.is_none() {
                state.raise_level(self.failure_detector.level);
            }
            self.enter(secret, FIRST_INDEX, Some(state));
        }
    }
}
