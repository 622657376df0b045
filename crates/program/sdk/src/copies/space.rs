//! How much of its signed quota a volume uses. Every store enforces the quota too, but all would fill
//! together, and then not even a deletion could be written.

use crate::Error;
use crate::disk::{DiskReply, DiskResult, FileKind, FileName, KEPT_FOR_DELETIONS};
use crate::limits::KEPT_FOR_LOGS;
use std::io;
use tallyguard_layout::Needs;

pub(super) struct SignedSpace {
    quota: u64,
    used: u64,
    /// The oldest first, so that those which grow are near the end.
    lengths: Vec<(FileName, u64)>,
}

impl SignedSpace {
    pub fn new(quota: u64) -> Self {
        Self { quota, used: 0, lengths: Vec::new() }
    }

    pub fn quota(&self) -> u64 {
        self.quota
    }

    pub fn used(&self) -> u64 {
        self.used
    }

    pub fn room(&self) -> u64 {
        self.quota.saturating_sub(self.used)
    }

    /// A launch that could not even delete must not claim, since one with a later manifest may be waiting.
    pub fn check(&self, needs: &Needs) -> Result<(), Error> {
        let (used, quota) = (needs.files().map(|it| it.length).sum::<u64>(), self.quota);
        if used > quota {
            return Err(Error::BadLaunch(format!(
                "the volume's files take {used} bytes, but this manifest's signed space is {quota}; launch \
                 it with the volume's latest manifest, or sign a larger --space"
            )));
        }
        Ok(())
    }

    pub fn inherit(&mut self, needs: &Needs) {
        self.lengths = needs.files().map(|listed| (listed.file, listed.length)).collect();
        self.used = self.lengths.iter().map(|it| it.1).sum();
    }

    /// Takes the room for an append, and gives the answer that a directory of this size would.
    pub fn grow(&mut self, file: FileName, bytes: u64) -> DiskResult {
        let left = if file.is_segment() { KEPT_FOR_LOGS.min(self.quota / 32) } else { 0 };
        if bytes + left > self.room() {
            let why =
                format!("the volume's files would pass its signed space of {} bytes", self.quota);
            return Err(io::Error::new(io::ErrorKind::StorageFull, why));
        }
        self.used += bytes;
        match self.lengths.iter_mut().rfind(|it| it.0 == file) {
            Some((_, length)) => *length += bytes,
            None => self.lengths.push((file, bytes)),
        }
        let kept = KEPT_FOR_DELETIONS.min(self.quota / 8);
        Ok(match file.kind {
            FileKind::Log if self.room() < kept / 4 => DiskReply::AllButFull,
            FileKind::Log if self.room() < kept => DiskReply::NearlyFull,
            _ => DiskReply::Done,
        })
    }

    pub fn release(&mut self, files: &[FileName]) {
        let released = self.lengths.extract_if(.., |it| files.contains(&it.0));
        self.used -= released.map(|it| it.1).sum::<u64>();
    }
}
