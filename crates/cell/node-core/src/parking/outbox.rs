//! What a launch has yet to say to its keeper.
//!
//! A link whose socket is full closes, and would take a baton with it. So messages go in small
//! batches, each only once the keeper has answered the last. Some get no reply, so a batch ends with
//! [`ToKeeper::List`], which every keeper answers.

use std::collections::VecDeque;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::parking::ToKeeper;
use tallyguard_protocol::planted::Bug;

/// Of the peers' messages in one batch, and of one peer's that wait. Peers repeat what is dropped.
const MOST_RELAYED: usize = 32;

#[derive(Default)]
pub(crate) struct KeeperOutbox {
    own: Vec<ToKeeper>,
    relayed: VecDeque<(MemberId, ToKeeper)>,
    /// How many of the launch's own messages are in the batch that the keeper has yet to answer.
    unanswered: Option<usize>,
}

impl KeeperOutbox {
    pub fn push(&mut self, message: ToKeeper) {
        self.own.push(message);
    }

    pub fn relay(&mut self, from: MemberId, message: ToKeeper) {
        if self.relayed.iter().filter(|(sender, _)| *sender == from).count() < MOST_RELAYED {
            self.relayed.push_back((from, message));
        }
    }

    pub fn lose_peer(&mut self, peer: MemberId) {
        self.relayed.retain(|(sender, _)| *sender != peer);
    }

    /// Whether the keeper has answered all that the launch has said for itself.
    pub fn is_answered(&self) -> bool {
        self.own.is_empty() && self.unanswered.is_none_or(|own| own == 0)
    }

    pub fn hear_list(&mut self) {
        self.unanswered = None;
    }

    pub fn next_batch(&mut self) -> Vec<ToKeeper> {
        if self.unanswered.is_some() || self.own.is_empty() && self.relayed.is_empty() {
            return Vec::new();
        }
        let mut batch = std::mem::take(&mut self.own);
        self.unanswered = Some(batch.len()).filter(|_| !Bug::AsksASilentKeeperAgain.is_planted());
        let relayed = self.relayed.drain(..MOST_RELAYED.min(self.relayed.len()));
        batch.extend(relayed.map(|(_, message)| message).chain([ToKeeper::List]));
        batch
    }
}
