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
}

impl DiskFault {
    pub const ALL: [Self; 4] = [Self::Hung, Self::Full, Self::Failing, Self::Lost];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Hung => "hung",
            Self::Full => "full",
            Self::Failing => "failing",
            Self::Lost => "lost",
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
        }
    }
}

impl std::fmt::Display for DiskFault {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(self.describe())
    }
}
