//! The sealed log. A node only writes it; fresh enclaves read it in a recovery.
//!
//! One member's log is its newest checkpoint, and the segments from the place that it names.
//! `docs/node-formats.md` gives the layout.

mod blocks;
mod checkpoints;
mod format;
mod markers;
mod names;
mod reader;
mod segments;
#[cfg(test)]
mod tests;
mod thread;
mod writer;

pub use format::LogKeys;
pub use markers::Owner;
pub use names::{CellLabel, FileKind, FileName};
pub use reader::{members, read};
pub use segments::SEGMENT_SIZE;
pub use thread::{Event, Log};
pub use writer::Job;

/// What a log holds.
pub trait Record: serde::Serialize + Send + 'static {
    /// Called in the background, before a checkpoint's slow write.
    fn prepare_checkpoint(&mut self) {}
}

/// For tests of the format.
impl Record for u64 {}

impl Record for tallyguard_mesh::LogRecord {
    fn prepare_checkpoint(&mut self) {
        self.unshare_tips();
    }
}
