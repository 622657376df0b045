//! A directory with a page cache: what a process sees, and what a power cut would leave.

use rand::{Rng, rngs::StdRng};
use std::collections::BTreeMap;
use std::io;
use tallyguard_sdk::testbed::Files;
use tallyguard_sdk::{DiskOp, DiskReply, DiskResult, FileName, Fingerprint};

#[derive(Clone, Default)]
pub struct CachedDisk {
    pub visible: Files,
    durable: Files,
    /// Where each file starts to hold bytes whose writeback failed. As on Linux, they stay readable,
    /// and later syncs succeed without writing them.
    lost_from: BTreeMap<FileName, usize>,
    /// The files of a boot whose sync failed, which must be written afresh before the next append.
    doubted: Vec<FileName>,
    /// What the last boot verified.
    verified: Vec<(FileName, Fingerprint)>,
}

/// Which of an operation's syncs fails.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FailedSync {
    Data,
    Directory,
}

impl CachedDisk {
    /// Files that were copied here, and never synced.
    pub fn unsynced(visible: Files) -> Self {
        Self { visible, ..Self::default() }
    }

    pub fn used(&self) -> usize {
        self.visible.0.values().map(Vec::len).sum()
    }

    /// The syncs that `op` promises, once its changes are visible and it has given `result`.
    pub fn sync_for(&mut self, op: &DiskOp, result: DiskResult) -> DiskResult {
        match op {
            DiskOp::Append { file, offset, .. } => {
                self.write_afresh()?;
                // A new file has lost nothing, though one of its name may have.
                self.lost_from.retain(|lost, _| lost != file || *offset > 0);
                self.sync(&[*file], *offset == 0);
            }
            DiskOp::LeaveProof { log, .. } => self.sync(&[*log], true),
            DiskOp::Mend { segment, .. } => self.sync(&[segment.file], true),
            DiskOp::Repair => self.write_afresh()?,
            DiskOp::Sync(files) => {
                self.verified.clone_from(&files.verified);
                self.sync(&files.names(), true);
                if !self.doubted.is_empty() {
                    return Ok(DiskReply::Doubted);
                }
            }
            _ => {}
        }
        result
    }

    fn write_afresh(&mut self) -> io::Result<()> {
        if self.doubted.is_empty() {
            return Ok(());
        }
        for (file, read) in &self.verified {
            let Some(bytes) = self.visible.0.get(file) else { continue };
            if Fingerprint::of(&bytes[..read.length() as usize])? != *read {
                return Err(io::Error::other("the file no longer holds what the boot read"));
            }
        }
        let doubted = std::mem::take(&mut self.doubted);
        self.lost_from.retain(|file, _| !doubted.contains(file));
        self.sync(&doubted, true);
        Ok(())
    }

    /// The cache drops the pages whose writeback failed, and reads give what the disk holds.
    pub fn evict(&mut self) {
        for (file, lost_from) in &self.lost_from {
            let lost = self.visible.0.get_mut(file).and_then(|bytes| bytes.get_mut(*lost_from..));
            lost.unwrap_or_default().fill(0);
        }
    }

    /// Fails a sync that `op` promises. Returns whether it has one.
    pub fn fail_sync_for(&mut self, op: &DiskOp, failed: FailedSync) -> bool {
        let files = match op {
            DiskOp::Append { file, offset, .. } if failed == FailedSync::Data || *offset == 0 => {
                vec![*file]
            }
            DiskOp::Sync(files) => {
                self.doubted.extend(files.names());
                files.names()
            }
            _ => return false,
        };
        if failed == FailedSync::Data {
            for file in &files {
                let synced = self.durable.0.get(file).map_or(0, Vec::len);
                self.lost_from.entry(*file).or_insert(synced);
            }
        }
        true
    }

    fn sync(&mut self, files: &[FileName], directory: bool) {
        for (file, bytes) in self.visible.0.iter().filter(|(file, _)| files.contains(file)) {
            self.durable.0.insert(*file, self.without_lost_bytes(file, bytes));
        }
        if directory {
            self.durable.0.retain(|file, _| self.visible.0.contains_key(file));
        }
    }

    fn without_lost_bytes(&self, file: &FileName, bytes: &[u8]) -> Vec<u8> {
        let mut written = bytes.to_vec();
        written.truncate(self.lost_from.get(file).copied().unwrap_or(usize::MAX));
        written.resize(bytes.len(), 0);
        written
    }

    /// Any unsynced removal may be undone, and any unsynced bytes lost, cut, zeroed or garbled.
    pub fn cut_power(&mut self, rng: &mut StdRng) {
        self.durable.0.retain(|file, _| self.visible.0.contains_key(file) || rng.random());
        for (file, bytes) in &self.visible.0 {
            let synced = self.durable.0.get(file).map_or(0, Vec::len);
            if synced >= bytes.len() || rng.random_ratio(1, 4) {
                continue;
            }
            let mut left = self.without_lost_bytes(file, bytes);
            let torn = rng.random_range(synced..bytes.len());
            match rng.random_range(0..5) {
                0 => left.truncate(torn),
                1 => left[torn..].fill(0),
                2 => left[synced..torn].fill(0),
                3 => rng.fill(&mut left[torn..]),
                _ => {}
            }
            self.durable.0.insert(*file, left);
        }
        self.visible = self.durable.clone();
        self.lost_from.clear();
    }
}
