//! An *overhang* is a little room that is reserved past a file's end.
//!
//! A restore in place can put back every time and attribute, just as a link that comes and goes does. But it truncates
//! the file, which frees the overhang, and no tool copies one. See `journal/telling-links-from-restores.md`.

use rustix::fs::FallocateFlags;
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;

/// More than a file system spends on a segment's extents and attributes.
const BYTES: u64 = 32 << 10;

/// A file system may refuse, or do nothing.
pub(crate) fn add_overhang(file: &File) -> io::Result<()> {
    let length = file.metadata()?.len();
    // XFS sets room aside past a growing file, and would never take that back from one with an overhang.
    file.set_len(length)?;
    Ok(rustix::fs::fallocate(file, FallocateFlags::KEEP_SIZE, length, BYTES)?)
}

pub(crate) fn has_overhang(found: &Metadata) -> bool {
    found.blocks() * 512 >= found.len() + BYTES
}
