//! The sealed log. A node only writes it; fresh enclaves read it in a recovery.
//!
//! One member's log is its newest checkpoint, and the segments from the place that it names.
//! `docs/contribute/node-formats.md` gives the layout.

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
pub use markers::SeatMarker;
pub use names::{CellLabel, LogFileKind, LogFileName};
pub use reader::{members, read};
pub use segments::SEGMENT_SIZE;
pub use thread::{LogEvent, LogHandle};
pub use writer::LogJob;

/// What a log holds.
pub trait Loggable: serde::Serialize + Send + 'static {
    /// Called in the background, before a checkpoint's slow write.
    fn prepare_checkpoint(&mut self) {}
}

/// For tests of the format.
impl Loggable for u64 {}

impl Loggable for tallyguard_mesh::LogRecord {
    fn prepare_checkpoint(&mut self) {
        self.unshare_tips();
    }
}
