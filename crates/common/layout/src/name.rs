//! The names of a volume's files.

use serde::{Deserialize, Serialize};
use std::fmt;

/// A file of a volume. Logs and checkpoints sort in the order of the chain.
///
/// No two instances share a counter, so no two write to one file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileName {
    /// Of a log's first write. A checkpoint's is one less than that of the log that it starts. A
    /// segment's is the last that had been acked when it was begun.
    pub counter: u64,
    /// What the file holds.
    pub kind: FileKind,
}

/// The kinds of a volume's files.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FileKind {
    /// One instance's writes, in order.
    Log,
    /// A whole state, which replaces the logs and checkpoints before it.
    Checkpoint,
    /// A sorted part of the state, which never changes and can outlast any log.
    Segment {
        /// Tells apart the segments of one counter.
        serial: u32,
    },
}

impl FileName {
    /// The checkpoint that this log starts from, if it starts from one.
    pub fn its_checkpoint(self) -> Self {
        Self { counter: self.counter.wrapping_sub(1), kind: FileKind::Checkpoint }
    }

    /// Whether it is a segment, whose name has no place in the order of the chain.
    pub fn is_segment(self) -> bool {
        matches!(self.kind, FileKind::Segment { .. })
    }

    /// The inverse of `to_string`. Any other file in the directory is not the volume's.
    pub fn parse(name: &str) -> Option<Self> {
        let (counter, rest) = name.split_at_checked(16)?;
        let kind = match rest {
            ".log" => FileKind::Log,
            ".checkpoint" => FileKind::Checkpoint,
            _ => FileKind::Segment { serial: u32::from_str_radix(rest.get(1..9)?, 16).ok()? },
        };
        let file = Self { counter: u64::from_str_radix(counter, 16).ok()?, kind };
        (file.to_string() == name).then_some(file)
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let counter = self.counter;
        match self.kind {
            FileKind::Log => write!(f, "{counter:016x}.log"),
            FileKind::Checkpoint => write!(f, "{counter:016x}.checkpoint"),
            FileKind::Segment { serial } => write!(f, "{counter:016x}-{serial:08x}.segment"),
        }
    }
}
