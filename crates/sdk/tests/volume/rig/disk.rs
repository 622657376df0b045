//! A directory with a page cache: what a process sees, and what a power cut would leave.

use rand::{Rng, rngs::StdRng};
use tallyguard_sdk::testbed::Files;
use tallyguard_sdk::{DiskOp, FileName};

#[derive(Clone, Default)]
pub struct CachedDisk {
    pub visible: Files,
    durable: Files,
}

impl CachedDisk {
    /// Files that were copied here, and never synced.
    pub fn unsynced(visible: Files) -> Self {
        Self { visible, durable: Files::default() }
    }

    /// The syncs that `op` promises, once its changes are visible.
    pub fn sync_for(&mut self, op: &DiskOp) {
        match op {
            DiskOp::Append { file, offset, .. } => self.sync(&[*file], *offset == 0),
            DiskOp::Sync(files) => self.sync(files, true),
            _ => {}
        }
    }

    fn sync(&mut self, files: &[FileName], directory: bool) {
        for (file, bytes) in self.visible.0.iter().filter(|(file, _)| files.contains(file)) {
            self.durable.0.insert(*file, bytes.clone());
        }
        if directory {
            self.durable.0.retain(|file, _| self.visible.0.contains_key(file));
        }
    }

    /// Any unsynced removal may be undone, and any unsynced bytes lost, cut, zeroed or garbled.
    pub fn cut_power(&mut self, rng: &mut StdRng) {
        self.durable.0.retain(|file, _| self.visible.0.contains_key(file) || rng.random());
        for (file, bytes) in &self.visible.0 {
            let synced = self.durable.0.get(file).map_or(0, Vec::len);
            if synced >= bytes.len() || rng.random_ratio(1, 4) {
                continue;
            }
            let mut left = bytes.clone();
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
    }
}
