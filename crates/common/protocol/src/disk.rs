//! What a node says of its disk: what it has synced there, and why it may not count as durable.

use crate::ids::Hash;
use serde::{Deserialize, Serialize};

/// Names every byte of a member's log, so that no old, cut or forged copy can pass for it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncedLog {
    /// The number of the checkpoint that the log starts from.
    pub checkpoint: u64,
    /// Of that checkpoint and its files of records.
    pub contents: Hash,
    /// The frames after the checkpoint lead from one of these to the other.
    pub start: LogLink,
    pub end: LogLink,
}

/// A place in the chain of a log's frames. Frames with no records are not part of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogLink {
    pub frames: u64,
    pub hash: Hash,
}

impl LogLink {
    pub const FIRST: Self = Self { frames: 0, hash: Hash([0; 32]) };

    pub fn after(self, frame: &[u8]) -> Self {
        let hash = Hash(blake3::keyed_hash(&self.hash.0, frame).into());
        Self { frames: self.frames.wrapping_add(1), hash }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskFault {
    Hung,
    Full,
    Failing,
    /// The directory, or a file of the log, is no longer where a recovery would look for it.
    Lost,
    /// The node has moved to another directory, and its log in the old one could pass for its own.
    OldLog,
    /// It is durable, but the cell does not count on it. Only a cell at level 7 says this.
    Slow,
}

impl DiskFault {
    pub const ALL: [Self; 6] =
        [Self::Hung, Self::Full, Self::Failing, Self::Lost, Self::OldLog, Self::Slow];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Hung => "hung",
            Self::Full => "full",
            Self::Failing => "failing",
            Self::Lost => "lost",
            Self::OldLog => "old_log",
            Self::Slow => "slow",
        }
    }

    /// A clause about the node.
    pub fn describe(self) -> &'static str {
        match self {
            Self::Hung => {
                "its disk is hung or slow, and has not finished a write for over a second"
            }
            Self::Slow => "its syncs take over 20 ms, and four times as long as other nodes' do",
            Self::Full => "its disk is full",
            Self::Failing => "its disk refuses writes",
            Self::Lost => "its data directory, or a log file in it, was deleted or replaced",
            Self::OldLog => {
                "it cannot delete its log from its old data directory (make that writable; if you \
                 cannot, restart the node once the other voters are healthy, or halt and recover \
                 a cell that stays closed)"
            }
        }
    }
}

impl std::fmt::Display for DiskFault {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(self.describe())
    }
}
