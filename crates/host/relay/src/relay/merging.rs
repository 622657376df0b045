//! While a program's answers are late, its agent sends one request for it at a time.
//!
//! A program's newest request says all that its earlier ones did. So only that one waits, and the
//! rest are dropped. A surge then lengthens the cell's queues by one request for each program,
//! however much those programs write. If the awaited request is lost, the next sweep sends the other.

use super::table::PendingRequest;
use super::{ClientId, Relay, RelayKind, RelayLinks};
use std::time::Instant;
use tallyguard_protocol::envelope::Kind;

/// One program's requests, by their tags. Either may have left the table since.
#[derive(Debug, Default)]
pub(super) struct RequestTurns {
    pub last_answer_was_late: bool,
    sent: Option<u64>,
    waiting: Option<u64>,
}

impl Relay {
    /// Returns whether this new envelope must wait for the answer to its program's last one.
    pub(super) fn waits_its_turn(&mut self, slot: usize) -> bool {
        let PendingRequest { kind, route, client, .. } = *self.table.get(slot);
        if (self.kind, kind) != (RelayKind::Agent, Kind::Request) {
            return false;
        }
        let is_in_this_cell = |relay: &Self, tag: Option<u64>| {
            relay.table.find(tag?).filter(|&other| relay.table.get(other).route == route)
        };
        let turns = self.table.turns(client);
        let (is_late, sent, waiting) = (turns.last_answer_was_late, turns.sent, turns.waiting);
        if let Some(older) = is_in_this_cell(self, waiting) {
            self.remove(older);
            self.counts.merged += 1;
        }
        let waits = is_late && is_in_this_cell(self, sent).is_some();
        let tag = self.table.tag(slot);
        self.table.turns(client).waiting = waits.then_some(tag);
        waits
    }

    /// The request in `slot` is about to be sent, for the first time or not.
    pub(super) fn note_turn(&mut self, slot: usize) {
        let (tag, client) = (self.table.tag(slot), self.table.get(slot).client);
        let is_first = !self.table.get(slot).was_sent;
        let turns = self.table.turns(client);
        turns.waiting.take_if(|waiting| *waiting == tag);
        turns.sent = if is_first { Some(tag) } else { turns.sent };
    }

    /// Sends the program's waiting request, if the one before it has been answered.
    pub(super) fn pass_turn(&mut self, client: ClientId, now: Instant, out: &mut impl RelayLinks) {
        let RequestTurns { sent, waiting, .. } = *self.table.turns(client);
        if let Some(slot) = waiting.and_then(|tag| self.table.find(tag))
            && sent.is_none_or(|tag| self.table.find(tag).is_none())
        {
            self.dispatch(slot, &[], now, out);
        }
    }
}
