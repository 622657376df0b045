//! The sealed log. A node only writes it; later launches read it in a recovery, or as a cache.
//!
//! One member's log is its newest checkpoint, the files of records that it names, and the segments
//! from the place that it names.
//! [`crate::formats`] gives the layout.

mod abandoned;
mod appender;
mod block_reader;
mod blocks;
mod checkpoints;
mod damage;
mod doubling;
mod end_file;
mod format;
mod frame_reader;
mod freeing;
mod left_behind;
mod markers;
mod names;
mod note;
mod opening;
mod reader;
mod record_files;
mod sealed_blocks;
mod segments;
#[cfg(test)]
mod tests;
mod thread;
mod vouched;
mod writer;

pub use damage::LogEnding;
pub use end_file::{EndSealer, SealedEnd, read_end};
pub use format::{CutShort, LogKeys};
pub use frame_reader::OpenedCheckpoint;
pub use freeing::remove_gently;
pub use left_behind::OldLogStays;
pub use markers::SeatMarker;
pub use names::{CellLabel, LogFileKind, LogFileName};
pub use note::{LogNote, NotedLog};
pub use reader::{LogReader, members, read};
pub use record_files::RecordSource;
pub use segments::SEGMENT_SIZE;
pub use thread::{LogEvent, LogHandle};
pub use vouched::{NotAsNoted, open_checkpoint, read_vouched, read_vouched_with};
pub use writer::LogJob;

use tallyguard_node_core::{LogRecord, RecordUpdate};
use tallyguard_protocol::ids::VolumeId;

/// What a log holds.
pub trait Loggable: serde::Serialize + serde::de::DeserializeOwned + Send + 'static {
    /// Takes from a whole checkpoint what belongs in files of records, if anything.
    fn take_records(&mut self) -> Option<Box<dyn RecordSource<Self>>> {
        None
    }

    /// Whether its sync ends the node, and so lets nothing be acked.
    fn is_final(&self) -> bool {
        false
    }
}

/// For tests of the format.
impl Loggable for u64 {}

impl Loggable for LogRecord {
    fn take_records(&mut self) -> Option<Box<dyn RecordSource<Self>>> {
        Some(Box::new(self.take_records()?))
    }

    fn is_final(&self) -> bool {
        self.is_halted()
    }
}

impl RecordSource<LogRecord> for RecordUpdate {
    fn volumes(&self) -> usize {
        self.volumes()
    }

    fn changed(&self) -> Option<Vec<VolumeId>> {
        self.changed()
    }

    fn pieces<'a>(
        &'a self,
        only: Option<&'a [VolumeId]>,
    ) -> Box<dyn Iterator<Item = LogRecord> + 'a> {
        Box::new(self.pieces(only))
    }
}
