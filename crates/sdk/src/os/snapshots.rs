//! Copies, for a loader to read, of the files that kept changing under it.
//!
//! A mirror that writes its files in place, as `cp` does, may never leave them alone for a whole
//! load. With a snapshot the boot knows which bytes the loader has read, so only those must stay the same.

use super::end_of_data;
use super::inherited::{about, create_copy};
use crate::Fingerprint;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use tallyguard_enclave::{Dir, FileId};

pub(crate) struct FileSnapshot {
    dir: Dir,
    /// The snapshot's own name.
    copy: String,
    original: FileId,
    length: u64,
    /// It leaves out the zeros at the end, over which an owner may append.
    pub data: Fingerprint,
}

/// By the names of their originals.
pub(crate) type FileSnapshots = BTreeMap<String, FileSnapshot>;

impl FileSnapshot {
    /// Call it before the file's sync. `tag` is the volume's.
    pub fn take(dir: &Dir, tag: &str, name: &str) -> io::Result<Self> {
        let file = dir.open(name)?;
        let (original, length) = (FileId::of(&file)?, file.metadata()?.len());
        let end = end_of_data(&file, 0)?.min(length);
        let (copy, written) = create_copy(dir, tag)?;
        let data = Fingerprint::copy(file.take(end), &written, end)
            .and_then(|data| written.set_len(length).map(|()| data))
            .inspect_err(|_| drop(dir.remove(&copy)))?;
        Ok(Self { dir: dir.clone(), copy, original, length, data })
    }

    /// None if a rival has removed it, after which [`Self::is_true_of`] is false.
    pub fn open(&self) -> io::Result<Option<File>> {
        self.dir.open_if_regular(&self.copy)
    }

    /// Whether the file still starts with these bytes. Call it after the file's last sync. One that has
    /// gone passes, since an older instance may remove what it has retired.
    pub fn is_true_of(&self, name: &str) -> io::Result<bool> {
        let check = || {
            let Some(file) = self.dir.open_if_regular(name)? else { return Ok(true) };
            Ok(self.open()?.is_some()
                && FileId::of(&file)? == self.original
                && file.metadata()?.len() >= self.length
                && Fingerprint::of(file.take(self.data.length()))? == self.data)
        };
        check().map_err(about(name))
    }
}

impl Drop for FileSnapshot {
    fn drop(&mut self) {
        // The next claim removes one that is left.
        let _ = self.dir.remove(&self.copy);
    }
}
