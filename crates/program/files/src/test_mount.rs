//! A real mount, for tests.

use crate::{CommitPace, FileSystem, FuseServer};
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_sdk::Volume;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};

/// Runs `test` on the path of an empty file. Nothing is committed unless somebody waits for it.
pub fn with_a_mount(test: impl FnOnce(&Path, &FileSystem, &Volume)) {
    let volume = MemoryMesh::new(1).open("files", &MemoryDisk::default()).unwrap();
    let pace = CommitPace { interval: Duration::from_secs(3600), ..CommitPace::default() };
    let files = Arc::new(FileSystem::open(volume.pipelined().clone(), pace).unwrap());
    let folder = tempfile::tempdir().unwrap();
    let _mounted = match FuseServer::new(files.clone(), 0, Box::new(|_, _| Ok(None)))
        .mount(folder.path())
    {
        Ok(session) => session.spawn().unwrap(),
        Err(why) => return writeln!(std::io::stderr(), "SKIPPED: cannot mount: {why}").unwrap(),
    };
    File::create(folder.path().join("log")).unwrap();
    test(&folder.path().join("log"), &files, volume.pipelined());
}
