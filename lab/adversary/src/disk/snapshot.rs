//! Copies of a directory, and ways to damage them.
//!
//! A replay restores an old snapshot, a fork restores one elsewhere, an erasure restores the empty
//! one, and a swap restores another volume's.

use crate::net::flip_a_bit;
use rand::Rng;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};
use tallyguard_layout::FileName;

/// Every sealed record is longer than this, so damage this near its start stays inside it.
const STRETCH: usize = 24;

/// The files of one flat directory, by name. The default has none.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Snapshot(pub BTreeMap<String, Arc<Vec<u8>>>);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Damage {
    Flip,
    Truncate,
    /// Mixes in the earlier snapshot: its lost files return, and its bytes cover newer ones.
    Splice,
}

impl Snapshot {
    /// Copies `dir`, which may be in use. If a file goes meanwhile, it starts again.
    pub fn of_dir(dir: &Path) -> io::Result<Self> {
        loop {
            let read = |name: String| Ok((name.clone(), Arc::new(fs::read(dir.join(name))?)));
            match file_names(dir)?.into_iter().map(read).collect::<io::Result<_>>() {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                files => return files.map(Self),
            }
        }
    }

    /// Makes `dir` hold these files and no others.
    pub fn restore(&self, dir: &Path) -> io::Result<()> {
        fs::create_dir_all(dir)?;
        file_names(dir)?.into_iter().try_for_each(|name| fs::remove_file(dir.join(name)))?;
        self.0.iter().try_for_each(|(name, bytes)| fs::write(dir.join(name), &**bytes))
    }

    /// The logs, checkpoints and segments in a store's folder for one volume, which need not exist.
    pub fn of_copy(folder: &Path) -> io::Result<Self> {
        let mut copy = if folder.exists() { Self::of_dir(folder)? } else { Self::default() };
        copy.0.retain(|name, _| FileName::parse(name).is_some());
        Ok(copy)
    }

    /// Puts these files in place of those, whether or not the store runs. The store's own files stay.
    pub fn replace_copy(&self, folder: &Path) -> io::Result<()> {
        fs::create_dir_all(folder)?;
        let dir = tallyguard_enclave::Dir::at(folder)?;
        let mut names = dir.list()?.into_iter().filter(|name| FileName::parse(name).is_some());
        names.try_for_each(|name| dir.remove_if_present(&name))?;
        self.0.iter().try_for_each(|(name, bytes)| fs::write(folder.join(name), &**bytes))
    }

    /// Like [`Self::restore`], for a directory that nothing has open. It stands for a disk of its own,
    /// so freeing the old files must not stall the disk that the other nodes share here.
    pub fn swap_in(&self, dir: &Path) -> io::Result<()> {
        fs::create_dir_all(dir)?;
        tallyguard_node::log::remove_gently(&tallyguard_enclave::Dir::at(dir)?, file_names(dir)?)?;
        self.restore(dir)
    }

    /// Damages each file where it first adds to `earlier`, which may be empty.
    ///
    /// If a write that began after `earlier` has been acked, this hits every copy of that write or
    /// of something it depends on. Damage at random would often land on padding or unacked bytes.
    pub fn damaged(&self, damage: Damage, earlier: &Self, rng: &mut impl Rng) -> Self {
        let mut files = if damage == Damage::Splice { earlier.0.clone() } else { BTreeMap::new() };
        for (name, bytes) in &self.0 {
            let old = earlier.0.get(name).map_or(&[][..], |old| old);
            let start = bytes.iter().zip(old).take_while(|(new, old)| new == old).count();
            let stretch = start..bytes.len().min(start + STRETCH);
            let mut bytes = bytes.to_vec();
            match damage {
                _ if stretch.is_empty() => {}
                Damage::Flip => flip_a_bit(&mut bytes[stretch], rng),
                Damage::Truncate => bytes.truncate(rng.random_range(stretch)),
                Damage::Splice => {
                    bytes[stretch.clone()].copy_from_slice(&earlier.last_bytes()[..stretch.len()]);
                }
            }
            files.insert(name.clone(), Arc::new(bytes));
        }
        Self(files)
    }

    /// Whether it has a file of this name that starts with `bytes`, but for any padding after them.
    pub fn starts_with(&self, name: &str, bytes: &[u8]) -> bool {
        self.0.get(name).is_some_and(|own| own.starts_with(unpadded(bytes)))
    }

    /// Whether any file holds `needle` in the clear.
    pub fn shows(&self, needle: &[u8]) -> bool {
        self.0.values().any(|bytes| bytes.windows(needle.len()).any(|window| window == needle))
    }

    /// The end of the last file's data, before any padding.
    fn last_bytes(&self) -> [u8; STRETCH] {
        let file = self.0.values().next_back().map_or(&[][..], |bytes| bytes);
        unpadded(file).last_chunk().copied().unwrap_or_default()
    }
}

fn unpadded(file: &[u8]) -> &[u8] {
    &file[..file.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)]
}

fn file_names(dir: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_type()?.is_file() {
            names.extend(entry.file_name().into_string());
        }
    }
    Ok(names)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    fn snapshot(files: &[(&str, Vec<u8>)]) -> Snapshot {
        Snapshot(files.iter().map(|(name, it)| (name.to_string(), Arc::new(it.clone()))).collect())
    }

    #[test]
    fn a_restored_directory_holds_the_snapshot_and_nothing_else() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("later"), "x").unwrap();
        let old = snapshot(&[("a", vec![1]), ("b", Vec::new())]);
        old.restore(dir.path()).unwrap();
        assert_eq!(Snapshot::of_dir(dir.path()).unwrap(), old);
    }

    #[test]
    fn damage_lands_on_the_first_new_record_and_not_on_padding() {
        let padded = |records: &[u8]| {
            let mut bytes: Vec<u8> = records.iter().flat_map(|&record| [record; 32]).collect();
            bytes.resize(4096, 0);
            snapshot(&[("log", bytes)])
        };
        let (earlier, now) = (padded(&[1]), padded(&[1, 2, 3]));
        let mut rng = SmallRng::seed_from_u64(1);
        for damage in [Damage::Flip, Damage::Truncate, Damage::Splice].repeat(50) {
            let log = &now.damaged(damage, &earlier, &mut rng).0["log"];
            assert_eq!(log[..32], [1; 32]);
            assert_ne!(log.get(32..64), Some(&[2; 32][..]), "{damage:?}");
        }
    }
}
