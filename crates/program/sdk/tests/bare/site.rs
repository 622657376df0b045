//! A bare program, with its mesh and its directories.

use std::fs;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use tallyguard_sdk::Error;
use tallyguard_sdk::bare::{FileWriter, Head, Owner, Synced, Verified};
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

    /// The newest file with this label, as anyone on the host can open it.
    pub fn hosts_file(&self, dir: &str, label: &str) -> fs::File {
        let found = files(&self.dir(dir)).into_iter().rfind(|it| it.extension().unwrap() == label);
        fs::File::options().read(true).write(true).open(found.unwrap()).unwrap()
    }

    /// Boots on a state that was synced as no bytes, with a loader that opens one file.
    pub fn open_on(&self, born: u64, label: &str) -> Owner {
        let boot = self.mesh.boot_bare("notes", &self.dir("disk")).unwrap();
        boot.open(|head| Ok((head.verify(b"")?, head.open(born, label)?))).unwrap().0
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

/// Saves a state that makes a log with these bytes, and returns its counter too.
pub fn start_log(owner: &Owner, bytes: &[u8]) -> (u64, FileWriter) {
    let mut draft = owner.draft().unwrap();
    let mut log = draft.create("log").unwrap();
    log.write_all(bytes).unwrap();
    (draft.sync(b"").unwrap().advance().unwrap(), log)
}

pub fn stage_append(owner: &Owner, mut log: &FileWriter, bytes: &[u8]) -> Result<Synced, Error> {
    let mut draft = owner.draft()?;
    log.write_all(bytes)?;
    draft.include(log)?;
    draft.sync(b"")
}

pub fn append(owner: &Owner, log: &FileWriter, bytes: &[u8]) -> Result<u64, Error> {
    stage_append(owner, log, bytes)?.advance()
}

/// Without the proofs of acks, which come whenever an owner has idled.
pub fn files(dir: &Path) -> Vec<PathBuf> {
    proofs_and_files(dir).1
}

pub fn proofs_and_files(dir: &Path) -> (Vec<PathBuf>, Vec<PathBuf>) {
    let mut files: Vec<_> = dir.read_dir().unwrap().map(|file| file.unwrap().path()).collect();
    files.sort();
    files.into_iter().partition(|file| file.extension().is_some_and(|it| it == "proof"))
}

/// Waits until the directory has the proof of this ack, and no other.
pub fn await_proof(dir: &Path, acked: u64) -> PathBuf {
    for _ in 0..1000 {
        match &proofs_and_files(dir).0[..] {
            [proof] if proof.to_str().unwrap().contains(&format!("{acked:016x}")) => {
                return proof.clone();
            }
            _ => std::thread::sleep(tallyguard_sdk::TICK),
        }
    }
    panic!("write {acked} has no proof of its own: {:?}", proofs_and_files(dir));
}

/// By this thread, so far.
pub fn bytes_read() -> u64 {
    let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
    counts.split_whitespace().nth(1).unwrap().parse().unwrap()
}
