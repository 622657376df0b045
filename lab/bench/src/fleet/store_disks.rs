//! What faults do to a store's disk, whether it is modelled or real.

use super::stores::Stores;
use rand::Rng;
use rand::seq::IndexedRandom;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_adversary::disk::Snapshot;
use tallyguard_layout::FileName;
use tallyguard_protocol::ids::VolumeId;
use tallyguard_store_core::MemoryShelf;

/// An earlier state of a store's disk.
#[derive(Default)]
pub enum KeptDisk {
    #[default]
    Empty,
    Modelled(MemoryShelf),
    Real(u64),
}

impl Stores {
    pub fn keep_disk(&mut self, host: usize) -> KeptDisk {
        match &mut self.real {
            Some(real) => KeptDisk::Real(real.keep_disk(host)),
            None => KeptDisk::Modelled(self.fleet.shelf(host).snapshot()),
        }
    }

    pub fn restore_disk(&self, host: usize, kept: KeptDisk) {
        match (&self.real, kept) {
            (Some(real), KeptDisk::Real(copy)) => real.restore_disk(host, Some(copy)),
            (Some(real), _) => real.restore_disk(host, None),
            (None, KeptDisk::Modelled(shelf)) => self.fleet.shelf(host).restore(&shelf),
            (None, _) => self.fleet.shelf(host).wipe(),
        }
    }

    pub fn flip_a_byte(&self, host: usize, volume: VolumeId, rng: &mut impl Rng) {
        if let Some(real) = &self.real {
            return real.flip_a_byte(host, volume, rng.random());
        }
        let shelf = self.fleet.shelf(host);
        if let Some(&file) = shelf.files(volume).choose(rng) {
            shelf.flip(volume, file, rng.random());
        }
    }

    pub fn read_copy(&self, host: usize, volume: VolumeId) -> io::Result<Snapshot> {
        if let Some(real) = &self.real {
            return Snapshot::of_copy(&real.folder_of(host, volume));
        }
        let files = self.fleet.shelf(host).read_files(volume).into_iter();
        Ok(Snapshot(files.map(|(file, bytes)| (file.to_string(), Arc::new(bytes))).collect()))
    }

    pub fn replace_copy(&self, host: usize, volume: VolumeId, files: Snapshot) -> io::Result<()> {
        if let Some(real) = &self.real {
            return files.replace_copy(&real.folder_of(host, volume));
        }
        let named = |(name, bytes): (String, _)| {
            Some((FileName::parse(&name)?, Arc::unwrap_or_clone(bytes)))
        };
        self.fleet.shelf(host).replace_files(volume, files.0.into_iter().filter_map(named));
        Ok(())
    }

    pub fn has_files(&self, host: usize, volume: VolumeId) -> bool {
        match &self.real {
            Some(real) => real.has_files(host, volume),
            None => !self.fleet.shelf(host).files(volume).is_empty(),
        }
    }

    /// A real store is frozen while its host is lost, which silences its links too.
    pub fn set_cut(&mut self, now: Duration, one: usize, other: usize, is_cut: bool) {
        if self.real.is_none() {
            self.fleet.set_cut(now, one, other, is_cut);
        }
    }
}
