//! Copies in memory, from which a loader reads when its files' change times will not stand still.
//!
//! A link moves that time as a copy over the file does. Only if the loader has read from a copy is it known which bytes
//! it has verified, so that the disk can be checked for just those.

use crate::Fingerprint;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Seek};
use tallyguard_enclave::Dir;

const MOST_BYTES: u64 = 128 << 20;

pub(super) struct LoadedCopies {
    /// What each file held before the load, unless the loader may have read something else.
    contents: BTreeMap<String, Fingerprint>,
    bytes: u64,
}

impl LoadedCopies {
    pub fn of<'a>(dir: &Dir, names: impl Iterator<Item = &'a String>) -> io::Result<Self> {
        let mut contents = BTreeMap::new();
        for name in names {
            if let Some(file) = dir.open_if_regular(name)? {
                let content = Fingerprint::of_start(&file, file.metadata()?.len())?;
                contents.insert(name.clone(), content);
            }
        }
        Ok(Self { contents, bytes: 0 })
    }

    /// Returns the file itself if there is no room for its copy.
    pub fn stand_in(&mut self, name: &str, file: File) -> io::Result<File> {
        let Some(before) = self.contents.remove(name) else { return Ok(file) };
        let length = file.metadata()?.len();
        if length > MOST_BYTES - self.bytes {
            return Ok(file);
        }
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let mut copy = File::from(memfd_create("loaded", flags)?);
        if Fingerprint::copy(file.take(length), &copy, length)? == before {
            self.contents.insert(name.into(), before);
        }
        fcntl_add_seals(&copy, SealFlags::WRITE | SealFlags::GROW | SealFlags::SHRINK)?;
        self.bytes += length;
        copy.rewind().map(|()| copy)
    }

    /// None if the loader may have read anything else of one of them.
    pub fn contents_of(&self, names: Vec<String>) -> Option<Vec<(String, Fingerprint)>> {
        names.into_iter().map(|name| self.contents.get(&name).map(|&it| (name, it))).collect()
    }
}
