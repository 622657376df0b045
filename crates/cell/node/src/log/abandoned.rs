//! The files of launches that resumed a member, and stopped while they replaced its log.

use super::blocks::sync_names;
use super::format::LogKeys;
use super::names::{HOP_SHIFT, LogFileKind, LogFileName};
use std::io;
use tallyguard_enclave::Dir;
use tallyguard_protocol::disk::SyncedLog;

/// Only the holder of the baton may call this. Then every vote of the member rests on `inherited`,
/// all of which one launch wrote.
pub fn remove_abandoned(dir: &Dir, keys: &LogKeys, inherited: SyncedLog) -> io::Result<()> {
    let start = keys.name(LogFileKind::Checkpoint, inherited.checkpoint);
    let in_use = [start.number, keys.first_number()].map(|number| number >> HOP_SHIFT);
    let is_abandoned = |file: &LogFileName| {
        file.is_beside(start)
            && !matches!(file.kind, LogFileKind::Owner | LogFileKind::Home)
            && !in_use.contains(&(file.number >> HOP_SHIFT))
    };
    // Checkpoints go first, or a power cut could leave one that lacks its files and looks damaged.
    let (checkpoints, rest): (Vec<_>, _) = LogFileName::list(dir)?
        .into_iter()
        .filter(is_abandoned)
        .partition(|file| file.kind == LogFileKind::Checkpoint);
    for files in [checkpoints, rest].iter().filter(|files| !files.is_empty()) {
        files.iter().try_for_each(|file| dir.remove_if_present(&file.to_string()))?;
        sync_names(&dir.prepare_sync()?)?;
    }
    Ok(())
}
