//! A bare program, with its mesh and its directories.

use std::fs;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use tallyguard_sdk::Error;
use tallyguard_sdk::bare::{Head, Owner, Synced, Verified};
use tallyguard_sdk::testbed::MemoryMesh;
use tempfile::TempDir;

/// A program whose state is one sealed note.
pub struct Site {
    pub mesh: MemoryMesh,
    pub scratch: TempDir,
}

impl Site {
    pub fn new() -> Self {
        Self { mesh: MemoryMesh::new(0), scratch: tempfile::tempdir().unwrap() }
    }

    pub fn dir(&self, name: &str) -> PathBuf {
        let dir = self.scratch.path().join(name);
        fs::create_dir_all(&dir).unwrap();
        dir
    }

    pub fn copy(&self, from: &str, to: &str) {
        for file in files(&self.dir(from)) {
            fs::copy(&file, self.dir(to).join(file.file_name().unwrap())).unwrap();
        }
    }

    pub fn open(&self, dir: &str) -> Result<(Owner, String), Error> {
        self.mesh.boot_bare("notes", &self.dir(dir))?.open(load)
    }
}

pub fn load(head: &Head) -> Result<(Verified, String), Error> {
    let Some(counter) = head.counter() else { return Ok((head.verify_empty()?, String::new())) };
    let mut sealed = Vec::new();
    head.open(counter, "note")?.read_to_end(&mut sealed)?;
    let note = head.key("note")?.open(&sealed)?;
    Ok((head.verify(&note)?, String::from_utf8_lossy(&note).into()))
}

pub fn stage(owner: &Owner, note: &str) -> Result<Synced, Error> {
    let mut draft = owner.draft()?;
    draft.replace("note")?.write_all(&owner.key("note")?.seal(note.as_bytes()))?;
    draft.sync(note.as_bytes())
}

pub fn save(owner: &Owner, note: &str) -> Result<u64, Error> {
    stage(owner, note)?.advance()
}

pub fn files(dir: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = dir.read_dir().unwrap().map(|file| file.unwrap().path()).collect();
    files.sort();
    files
}

/// By this thread, so far.
pub fn bytes_read() -> u64 {
    let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
    counts.split_whitespace().nth(1).unwrap().parse().unwrap()
}
