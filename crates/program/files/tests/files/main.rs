//! The file system on a mesh and a disk in memory.

mod acks;
mod crashes;
mod damage;
mod large_files;
mod stored_format;

use tallyguard_files::{CommitPace, FileOwner, FileSystem, InodeKind, InodeNumber, NewFile, ROOT};
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
use tallyguard_sdk::{Error, blocking};

struct Site {
    mesh: MemoryMesh,
    disk: MemoryDisk,
}

impl Site {
    fn new() -> Self {
        Self { mesh: MemoryMesh::new(1), disk: MemoryDisk::default() }
    }

    fn volume(&self) -> blocking::Volume {
        self.mesh.open("files", &self.disk).unwrap()
    }

    fn boot(&self, pace: CommitPace) -> Result<FileSystem, Error> {
        FileSystem::open(self.volume().pipelined().clone(), pace)
    }

    /// What a crash would leave now. This site goes on undisturbed.
    fn crashed(&self) -> Self {
        let (cell, mut mesh) = (self.mesh.cell(), MemoryMesh::new(1));
        mesh.testbed = self.mesh.testbed.clone();
        *mesh.cell() = cell.clone();
        let disk = MemoryDisk::default();
        *disk.files() = self.disk.files().clone();
        Self { mesh, disk }
    }
}

fn new_file(kind: InodeKind, contents: &[u8]) -> NewFile<'_> {
    NewFile { kind, permissions: 0o700, owner: FileOwner::default(), contents }
}

fn create(files: &FileSystem, name: &str) -> InodeNumber {
    files.make((ROOT, name.as_bytes()), new_file(InodeKind::File, &[])).unwrap().0
}
