//! A log or a checkpoint that this instance has created, and appends to.

use super::notice::LockNotice;
use crate::disk::is_full;
use crate::fingerprint::Fingerprinter;
use crate::{FileKind, FileName};
use rustix::fs::{FallocateFlags, IFlags, fallocate, ioctl_getflags, ioctl_setflags};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use tallyguard_enclave::Dir;

/// A log is filled with zeros this far ahead, more as it grows. A sync then has no size or
/// extent to record, and takes half as long.
const LEAST_AHEAD: u64 = 48 << 10;
const MOST_AHEAD: u64 = 1 << 20;
/// It takes this much more room than it must hold, since the sync after each taking is slower.
const HOLDING_STEP: u64 = 256 << 10;
/// Less slack than this is not worth a call to give back.
const LEAST_RELEASED: u64 = 128 << 10;

pub(super) struct Growing {
    pub name: FileName,
    pub file: Arc<File>,
    /// With the zeros.
    pub length: u64,
    /// How far it has been given room that was never written.
    held: u64,
    pub content: Box<Fingerprinter>,
    /// Under a log's name. It shows a boot that this directory is no copy.
    _presence: Option<LockNotice>,
}

/// Btrfs otherwise finds new room for each block that an append writes again. It heeds this only for an empty file,
/// and other file systems refuse it.
pub(crate) fn write_blocks_in_place(file: &File) {
    _ = ioctl_getflags(file).and_then(|it| ioctl_setflags(file, it | IFlags::NOCOW));
}

impl Growing {
    /// `file` must be empty.
    pub fn new(dir: &Dir, name: FileName, file: File) -> Self {
        let is_log = name.kind == FileKind::Log;
        if is_log {
            // Else it would take twice its length.
            write_blocks_in_place(&file);
        }
        let _presence = is_log.then(|| LockNotice::post(dir, &name.to_string(), 0));
        Self { name, file: file.into(), length: 0, held: 0, content: Box::default(), _presence }
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)?;
        let end = offset + bytes.len() as u64;
        // Zeros ahead of large appends would double what is written, and spare few of their syncs.
        let is_small = (bytes.len() as u64) < MOST_AHEAD / 4;
        if self.name.kind == FileKind::Log && end > self.length && is_small {
            // The zeros only save time, so a disk with no room for them goes without.
            self.pad(end, end.clamp(LEAST_AHEAD, MOST_AHEAD))?;
        }
        Ok(())
    }

    /// Has this many zeros follow the data's `end`, or else none. Returns whether they fitted.
    pub fn pad(&mut self, end: u64, zeros: u64) -> io::Result<bool> {
        let start = self.length.max(end);
        let bytes = vec![0; (end + zeros).saturating_sub(start) as usize];
        let fits = self.file.write_all_at(&bytes, start).is_ok();
        if fits {
            self.length = start.max(end + zeros);
        } else {
            self.file.set_len(end)?;
            (self.length, self.held) = (end, end);
        }
        Ok(fits)
    }

    pub fn holds(&self, end: u64) -> bool {
        self.length.max(self.held) >= end
    }

    /// The room that it has taken ahead of its data.
    pub fn slack(&self) -> u64 {
        self.length.max(self.held).saturating_sub(self.content.length())
    }

    pub fn holds_room(&self) -> bool {
        self.slack() >= LEAST_RELEASED
    }

    pub fn release(&mut self) -> io::Result<()> {
        (self.length, self.held) = (self.content.length(), 0);
        self.file.set_len(self.length)
    }

    /// Takes room for `bytes` after the data's `end`. Returns false if the disk is too full.
    pub fn hold(&mut self, end: u64, bytes: u64) -> bool {
        let bytes = bytes + HOLDING_STEP;
        match fallocate(&self.file, FallocateFlags::empty(), end, bytes).map_err(io::Error::from) {
            Err(error) if is_full(&error) => return false,
            // Where no room can be taken, there is only the file system's word.
            _ => self.held = end + bytes,
        }
        true
    }
}
