//! A node that meets a newer release keeps running, takes nothing that it cannot read, and says so.

use super::Node;
use crate::message::{CommittedEntries, Message, RaftMessage};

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

    pub(super) fn is_too_old(&self) -> bool {
        self.has_met_unreadable
            || self
                .failure_detector
                .heard()
                .any(|(_, heartbeat)| heartbeat.cell_level > self.failure_detector.level)
    }
}
