//! What a host can do with a directory.

use rand::Rng;
use rand::seq::IndexedRandom;
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

#[derive(Clone, Default)]
pub struct Image(Vec<(OsString, Vec<u8>)>);

impl Image {
    /// A file that vanishes meanwhile is left out, as `cp` would leave it.
    pub fn of(dir: &Path) -> Self {
        let read = |path: PathBuf| Some((path.file_name()?.to_owned(), fs::read(&path).ok()?));
        Self(entries(dir).filter_map(read).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn write_over(&self, dir: &Path) {
        fs::create_dir_all(dir).unwrap();
        entries(dir).for_each(|path| fs::remove_file(path).unwrap());
        self.0.iter().for_each(|(name, bytes)| fs::write(dir.join(name), bytes).unwrap());
    }

    /// Flips a bit of one file, cuts it short, or swaps in a file of `other`.
    pub fn damaged(mut self, other: &Self, rng: &mut impl Rng) -> Self {
        self.0.retain(|(_, bytes)| !bytes.is_empty());
        let victim = rng.random_range(0..self.0.len());
        let bytes = &mut self.0[victim].1;
        let at = rng.random_range(0..bytes.len());
        match rng.random_range(0..3) {
            0 => bytes[at] ^= 1,
            1 => bytes.truncate(at),
            _ => self.0[victim] = other.0.choose(rng).unwrap().clone(),
        }
        self
    }
}

/// Every file under `path` that has `text` in it.
pub fn holding(path: &Path, text: &str) -> Vec<PathBuf> {
    if path.is_dir() {
        return entries(path).flat_map(|entry| holding(&entry, text)).collect();
    }
    let bytes = fs::read(path).unwrap_or_default();
    let holds = bytes.windows(text.len()).any(|window| window == text.as_bytes());
    holds.then(|| path.to_owned()).into_iter().collect()
}

fn entries(dir: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path())
}
