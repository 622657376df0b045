//! From a node's offer to the cell's first state, for which a recovery's tips go to one node.

use super::{FIRST_INDEX, Node, NodeStage};
use crate::founding_node::FoundingNode;
use crate::message::Message;
use crate::output::ExitReason;
use crate::quorum::Tips;
use tallyguard_protocol::admin::AdminReply;
use tallyguard_protocol::founding::{Cargo, Charter, LogPart, Offer};
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::status::OLDEST_LEVEL;
use tallyguard_protocol::token::EnclaveSigned;

impl<T> Node<T> {
    /// Tells a recovery node that its data path leads elsewhere. That withdraws its offer.
    pub fn note_other_disk(&mut self) {
        if matches!(self.stage, NodeStage::FoundingNode(_)) {
            self.note_unread_log();
        }
    }

    /// Tells a recovery node that its disk holds a log which it did not read. No plan has weighed
    /// that log, and an activation would have it deleted, so the node takes no part in one.
    pub fn note_unread_log(&mut self) {
        let is_activated = self.stage.cell().is_some_and(|(_, state)| state.is_active());
        if !is_activated && !Bug::UnreadLogIsIgnored.is_planted() {
            self.exit(ExitReason::MustReadAgain);
        }
    }

    pub(super) fn as_founder(
        &mut self,
        answer: impl FnOnce(&mut FoundingNode) -> AdminReply,
    ) -> AdminReply {
        match &mut self.stage {
            NodeStage::FoundingNode(founding_node) => answer(founding_node),
            _ => AdminReply::Refused(
                "the node belongs to a cell; it was not started to found or recover one".into(),
            ),
        }
    }

    pub(super) fn give_log_part(&mut self, cargo: Cargo, number: u32) -> AdminReply {
        self.as_founder(|node| match node.log_part(cargo, number) {
            Some(part) => AdminReply::LogPart(Box::new(part)),
            None => AdminReply::Refused("the node's logs have no such part".into()),
        })
    }

    pub(super) fn take_log_part(&mut self, part: &Signed<LogPart>) -> AdminReply {
        let NodeStage::Stranger(stranger) = &mut self.stage else {
            return AdminReply::Refused("the node is not about to start a cell".into());
        };
        if let Some(Err(why)) = stranger.bootstrap_node.as_mut().map(|it| it.take_part(part)) {
            return AdminReply::Refused(why.to_string());
        }
        self.found_if_ready();
        AdminReply::Done
    }

    pub(super) fn install(
        &mut self,
        charter: Charter,
        offers: &[EnclaveSigned<Offer>],
    ) -> AdminReply {
        let NodeStage::FoundingNode(founding_node) = &self.stage else {
            return self.answer_repeated_charter(&charter);
        };
        let charter = match charter.into_verified(&self.credentials.identity().manifest.origin) {
            Ok(charter) => charter,
            Err(reason) => return AdminReply::Refused(reason.to_string()),
        };
        let bootstrap_node = match founding_node.accept(&charter, offers) {
            Ok(bootstrap_node) => bootstrap_node,
            Err(reason) => return AdminReply::Refused(reason.to_string()),
        };
        self.stage =
            NodeStage::stranger(charter, founding_node.tips(), bootstrap_node, &mut self.out);
        self.found_if_ready();
        AdminReply::Done
    }

    fn answer_repeated_charter(&self, charter: &Charter) -> AdminReply {
        if self.stage.cell().is_none_or(|(ours, _)| ours.id() != charter.id()) {
            AdminReply::Refused("the node has another charter".into())
        } else if let NodeStage::Stranger(stranger) = &self.stage
            && let Some(bootstrap_node) = &stranger.bootstrap_node
        {
            AdminReply::AwaitingLogs(bootstrap_node.awaited_nodes().into_iter().collect())
        } else {
            AdminReply::Done
        }
    }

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
    fn found_if_ready(&mut self) {
        if let NodeStage::Stranger(stranger) = &mut self.stage
            && let Some(bootstrap_node) =
                stranger.bootstrap_node.take_if(|bootstrap_node| bootstrap_node.is_ready())
        {
            // An offer does not say what its node reads. A cell that may have an earlier release
            // rises further once every member has said that it reads more.
            let own = self.failure_detector.level;
            let level = if bootstrap_node.is_of_one_release { own } else { own.min(OLDEST_LEVEL) };
            let (secret, mut state) = bootstrap_node.first_state();
            state.raise_level(level);
            self.enter(secret, FIRST_INDEX, Some(state));
        }
    }
}
