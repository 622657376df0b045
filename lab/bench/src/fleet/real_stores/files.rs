//! What faults do to a real store's directory, and the audit of what it holds.

use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use tallyguard_layout::{FileName, log_of, verify};
use tallyguard_protocol::ids::{Digest, VolumeId};

const READ_SIZE: usize = 256 << 10;

/// A running store removes files at any time.
fn unless_gone<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn entries(dir: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(dir).into_iter().flatten().flatten()
}

fn path_of(store: &Path, volume: VolumeId, file: FileName) -> PathBuf {
    store.join(volume.to_string()).join(file.to_string())
}

pub fn of_volume(store: &Path, volume: VolumeId) -> Vec<FileName> {
    let entries = entries(&store.join(volume.to_string()));
    entries.filter_map(|it| FileName::parse(it.file_name().to_str()?)).collect()
}

pub fn copy_volumes(store: &Path, to: &Path) -> io::Result<()> {
    for volume in entries(store) {
        let copy = to.join(volume.file_name());
        fs::create_dir_all(&copy)?;
        for file in entries(&volume.path()) {
            unless_gone(fs::copy(file.path(), copy.join(file.file_name())))?;
        }
    }
    Ok(())
}

/// With no copy to take them from, the store is left empty.
pub fn replace_volumes(store: &Path, kept: Option<&Path>) -> io::Result<()> {
    let discarded = tempfile::tempdir_in(store.parent().expect("a store has a home"))?;
    for volume in Vec::from_iter(entries(store)) {
        unless_gone(fs::rename(volume.path(), discarded.path().join(volume.file_name())))?;
    }
    for volume in kept.into_iter().flat_map(entries) {
        match fs::rename(volume.path(), store.join(volume.file_name())) {
            // The store has noticed its loss already.
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => {}
            moved => moved?,
        }
    }
    Ok(())
}

pub fn flip_a_byte(store: &Path, volume: VolumeId, [which, offset]: [u64; 2]) -> io::Result<()> {
    let files = of_volume(store, volume);
    let Some(which) = which.checked_rem(files.len() as u64) else { return Ok(()) };
    let path = path_of(store, volume, files[which as usize]);
    let Some(file) = unless_gone(File::options().read(true).write(true).open(path))? else {
        return Ok(());
    };
    let Some(offset) = offset.checked_rem(file.metadata()?.len()) else { return Ok(()) };
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[!byte[0]], offset)
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Proof {
    /// The store has a log of the right name.
    Listing,
    Hash,
}

/// Whether this store could boot the volume alone.
pub fn is_whole(store: &Path, volume: VolumeId, head: Digest, proof: Proof) -> bool {
    let files = of_volume(store, volume);
    let open = |file| File::open(path_of(store, volume, file));
    let read = |file| open(file).map(|it| BufReader::with_capacity(READ_SIZE, it));
    let is_listed = head == Digest::EMPTY || log_of(head, &files).is_some();
    is_listed && (matches!(proof, Proof::Listing) || verify(volume, head, &files, read).is_ok())
}
