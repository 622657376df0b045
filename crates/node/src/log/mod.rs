//! The sealed log. A node only writes it; fresh enclaves read it in a recovery.
//!
//! One member's log is its newest checkpoint, and the segments from the place that it names.
//! `docs/node-formats.md` gives the layout.

mod blocks;
mod checkpoints;
mod format;
mod names;
mod owners;
mod reader;
mod segments;
#[cfg(test)]
mod tests;
mod thread;
mod writer;

pub use format::LogKeys;
pub use names::{CellLabel, FileKind, FileName};
pub use owners::Owner;
pub use reader::{members, read};
pub use segments::SEGMENT_SIZE;
pub use thread::{Event, Log};
pub use writer::Job;
