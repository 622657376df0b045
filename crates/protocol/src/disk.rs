//! Why a node's disk does not count as durable, for people and monitors.

use serde::{Deserialize, Serialize};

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
}

impl DiskFault {
    pub const ALL: [Self; 5] = [Self::Hung, Self::Full, Self::Failing, Self::Lost, Self::OldLog];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Hung => "hung",
            Self::Full => "full",
            Self::Failing => "failing",
            Self::Lost => "lost",
            Self::OldLog => "old_log",
        }
    }

    /// A clause about the node.
    pub fn describe(self) -> &'static str {
        match self {
            Self::Hung => {
                "its disk is hung or slow, and has not finished a write for over a second"
            }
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
