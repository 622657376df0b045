//! How much room a node's directory has, takes and needs.

use crate::log::{FileName, SEGMENT_SIZE};
use rustix::fs::{Access, AtFlags, Mode, accessat, fstat, fstatvfs, statat};
use rustix::io::Errno;
use rustix::process::geteuid;
use std::io::{self, ErrorKind};
use tallyguard_enclave::Dir;
use tallyguard_mesh::Retention;

/// The unit of a file's `st_blocks`.
const SECTOR: u64 = 512;
/// A launch's mark, checkpoint and first segment.
const FIRST_FILES: u64 = 3;
/// The most that the record of events adds to a checkpoint.
const EVENT_RECORD: u64 = 3 << 20;

/// Fails unless a node could start a log in `dir`. It writes nothing.
pub fn check_writable(dir: &Dir) -> io::Result<()> {
    let explain = |why: io::Error| {
        let message = format!("cannot write to the data directory {:?}: {why}", dir.path());
        io::Error::new(why.kind(), message)
    };
    accessat(dir, ".", Access::WRITE_OK | Access::EXEC_OK, AtFlags::EACCESS)
        .map_err(|why| explain(why.into()))?;
    // Root may write anywhere, but the enclaves that it launches have only the owner's rights.
    if geteuid().is_root() && !Mode::from_raw_mode(fstat(dir)?.st_mode).contains(Mode::WUSR) {
        return Err(explain(Errno::ACCESS.into()));
    }
    let disk = fstatvfs(dir)?;
    // A file system that sets no limit reports a total of zero.
    let lacks_bytes = disk.f_blocks > 0 && free(dir)? <= SEGMENT_SIZE;
    if lacks_bytes || (disk.f_files > 0 && disk.f_favail < FIRST_FILES) {
        return Err(explain(io::Error::new(ErrorKind::StorageFull, "its disk is full")));
    }
    Ok(())
}

pub fn free(dir: &Dir) -> io::Result<u64> {
    let disk = fstatvfs(dir)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// What the log files take. One that goes while they are counted takes nothing.
pub fn used(dir: &Dir) -> io::Result<u64> {
    let stat = |file: FileName| statat(dir, file.to_string(), AtFlags::SYMLINK_NOFOLLOW).ok();
    Ok(FileName::list(dir)?
        .into_iter()
        .filter_map(stat)
        .map(|it| it.st_blocks as u64 * SECTOR)
        .sum())
}

/// Room for two launches at their largest, since a predecessor's log stays until the swap is over.
pub fn needed(retention: Retention, volumes: u64) -> u64 {
    let (checkpoint, records) = retention.disk_use(volumes, volumes);
    // Padding to whole blocks can double the records. A new checkpoint is written beside the old
    // one, and meanwhile the log goes on into more segments.
    2 * (2 * records + 2 * (checkpoint + EVENT_RECORD) + 4 * SEGMENT_SIZE)
}
