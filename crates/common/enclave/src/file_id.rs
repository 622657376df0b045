//! Which file a descriptor or a path means.

use rustix::fs::{AtFlags, StatxFlags};
use rustix::io::Errno;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::path::{Path, PathBuf};

/// Tells a file from any other that is later given its name.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FileId {
    pub(crate) device: (u32, u32),
    inode: u64,
}

impl FileId {
    pub fn of(file: impl AsFd) -> io::Result<Self> {
        Ok(look_up(file, Path::new(""))?.0)
    }
}

/// A file's identity and length. Asking for its times too would make its next write record them.
pub(crate) fn look_up(start: impl AsFd, path: &Path) -> Result<(FileId, u64), Errno> {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::EMPTY_PATH;
    let found = rustix::fs::statx(start, path, flags, StatxFlags::INO | StatxFlags::SIZE)?;
    let device = (found.stx_dev_major, found.stx_dev_minor);
    Ok((FileId { device, inode: found.stx_ino }, found.stx_size))
}

/// The kernel follows a directory through renames, and marks the path once it is deleted.
pub(crate) fn path_of(dir: impl AsFd) -> io::Result<PathBuf> {
    std::fs::read_link(format!("/proc/self/fd/{}", dir.as_fd().as_raw_fd()))
}
