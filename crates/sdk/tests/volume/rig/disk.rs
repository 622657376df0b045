//! A directory with a page cache: what a process sees, and what a power cut would leave.

use rand::{Rng, rngs::StdRng};
use std::collections::BTreeMap;
use tallyguard_sdk::testbed::Files;
use tallyguard_sdk::{DiskOp, FileName};

#[derive(Clone, Default)]
pub struct CachedDisk {
    pub visible: Files,
    durable: Files,
    /// Where each file starts to hold bytes whose writeback failed. As on Linux, they stay readable,
    /// and later syncs succeed without writing them.
    lost_from: BTreeMap<FileName, usize>,
    /// The files of a boot whose sync failed, which the next append must write afresh.
    doubted: Vec<FileName>,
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

    /// The syncs that `op` promises, once its changes are visible.
    pub fn sync_for(&mut self, op: &DiskOp) {
        match op {
            DiskOp::Append { file, offset, .. } => {
                let doubted = std::mem::take(&mut self.doubted);
                self.lost_from.retain(|file, _| !doubted.contains(file));
                self.sync(&[&doubted[..], &[*file]].concat(), *offset == 0);
            }
            DiskOp::Sync(files) => self.sync(files, true),
            _ => {}
        }
    }

    /// Fails a sync that `op` promises. Returns whether it has one.
    pub fn fail_sync_for(&mut self, op: &DiskOp, failed: FailedSync) -> bool {
        let files = match op {
            DiskOp::Append { file, offset, .. } if failed == FailedSync::Data || *offset == 0 => {
                std::slice::from_ref(file)
            }
            DiskOp::Sync(files) => {
                self.doubted.extend(files);
                files
            }
            _ => return false,
        };
        if failed == FailedSync::Data {
            for file in files {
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
