//! A node that meets a newer release keeps running, takes nothing that it cannot read, and says so. It
//! does the same when it meets a cell that is older than [`OLDEST_LEVEL`].

use super::{Node, NodeStage};
use crate::message::{CommittedEntries, Message, RaftMessage};
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::status::{Condition, OLDEST_LEVEL};

impl<T> Node<T> {
    /// Plays a release that reads up to this level, for tests of upgrades.
    pub fn with_level(mut self, level: u8) -> Self {
        self.failure_detector.level = level;
        self
    }

    /// The level of the state that it has applied, or zero without one.
    pub fn cell_level(&self) -> u8 {
        self.stage.cell().map_or(0, |(_, state)| state.level)
    }

    /// Whether the message may reach the log. If it were logged, it would count towards a commit.
    pub(super) fn can_read(&mut self, message: &Message) -> bool {
        let level = self.failure_detector.level;
        let is_readable = match message {
            _ if message.level() > level => false,
            Message::Raft(RaftMessage { entries, .. })
            | Message::Committed(CommittedEntries { entries, .. }) => {
                entries.iter().all(|entry| entry.is_readable_at(level))
            }
            Message::Snapshot(part) => part.level().is_none_or(|needed| needed <= level),
            Message::SnapshotOutline(outline) => outline.rest.level <= level,
            _ => return true,
        };
        self.has_met_unreadable |= !is_readable;
        is_readable
    }

    /// A node that plays an earlier release joins a cell of any level.
    fn would_join_at(&self, level: u8) -> bool {
        level >= OLDEST_LEVEL || self.failure_detector.level <= OLDEST_LEVEL
    }

    pub(super) fn takes_admission_from(&self, peer: MemberId) -> bool {
        self.would_join_at(self.failure_detector.heartbeat(peer).map_or(0, |it| it.cell_level))
    }

    /// Whether the cell is too old to join. A peer may lag, so the highest level counts.
    pub(super) fn stays_out(&self) -> bool {
        let with_state = self.failure_detector.heard().filter(|(_, it)| it.applied > 0);
        matches!(self.stage, NodeStage::Stranger(_))
            && with_state
                .map(|(_, it)| it.cell_level)
                .max()
                .is_some_and(|it| !self.would_join_at(it))
    }

    pub(super) fn release_mismatch(&self) -> Option<Condition> {
        let too_old = self.is_too_old().then_some(Condition::ReleaseTooOld);
        too_old.or(self.stays_out().then_some(Condition::CellTooOld))
    }

    fn is_too_old(&self) -> bool {
        self.has_met_unreadable
            || self
                .failure_detector
                .heard()
                .any(|(_, heartbeat)| heartbeat.cell_level > self.failure_detector.level)
    }
}
