//! How much room a node's directory takes and needs.

use crate::log::{LogFileName, SEGMENT_SIZE};
use rustix::fs::{AtFlags, statat};
use std::io;
use tallyguard_enclave::Dir;
use tallyguard_node_core::Retention;

/// The unit of a file's `st_blocks`.
const SECTOR: u64 = 512;
/// The most that the record of events adds to a checkpoint.
const EVENT_RECORD: u64 = 3 << 20;

/// What the log files take. One that goes while they are counted takes nothing.
pub fn used(dir: &Dir) -> io::Result<u64> {
    let stat = |file: LogFileName| statat(dir, file.to_string(), AtFlags::SYMLINK_NOFOLLOW).ok();
    Ok(LogFileName::list(dir)?
        .into_iter()
        .filter_map(stat)
        .map(|it| it.st_blocks as u64 * SECTOR)
        .sum())
}

/// Segments that take this much get a checkpoint, however few records they hold.
pub fn segment_budget(retention: Retention, volumes: u64) -> u64 {
    2 * retention.disk_use(volumes, volumes).1
}

/// Room for two launches at their largest, since a predecessor's log stays until its seat has a new voter.
pub fn needed(retention: Retention, volumes: u64) -> u64 {
    let (checkpoint, _) = retention.disk_use(volumes, volumes);
    // A new checkpoint is written beside the old one, and meanwhile the log goes on into more segments.
    let segments = segment_budget(retention, volumes) + 4 * SEGMENT_SIZE;
    2 * (segments + 2 * (checkpoint + EVENT_RECORD))
}
