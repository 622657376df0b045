//! `scratch_mount DIR` mounts a file system whose volume and mesh are in memory, for test suites.

use std::sync::Arc;
use tallyguard_files::{CommitPace, FileSystem, FuseServer};
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let at = std::env::args_os().nth(1).ok_or("name the directory to mount on")?;
    let volume = MemoryMesh::new(1).open("files", &MemoryDisk::default())?;
    let files = FileSystem::open(volume.pipelined().clone(), CommitPace::default())?;
    let server = FuseServer::new(Arc::new(files), 0, Box::new(|_, _| Ok(None)));
    Ok(server.mount(at.as_ref())?.run()?)
}
