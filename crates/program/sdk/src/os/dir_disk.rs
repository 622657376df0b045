//! A volume's files in a real directory, served by a few blocking threads.

use super::Directory;
use crate::signals::with_signals_blocked;
use crate::{Completion, Disk, DiskOp, FileName, Lane};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use tallyguard_enclave::Dir;
use tallyguard_protocol::ids::Hash;

type DiskJob = (Arc<Directory>, DiskOp, Completion);

/// Threads that any number of volumes may share. They end when the last disk is dropped.
#[derive(Clone)]
pub struct DiskThreads(Sender<DiskJob>);

impl DiskThreads {
    /// A volume keeps at most two busy.
    ///
    /// # Errors
    /// Fails if the operating system will not start a thread.
    pub fn spawn(count: usize) -> io::Result<Self> {
        let serve = |jobs: &mut dyn Iterator<Item = DiskJob>| {
            jobs.for_each(|(files, op, done)| done.finish(files.perform(op)));
        };
        with_signals_blocked(|| tallyguard_io::spawn_pool("volume-disk", count, serve)).map(Self)
    }

    /// A disk for the volume in `dir`, served by these threads.
    pub fn disk(&self, dir: Dir) -> DirDisk {
        DirDisk {
            files: Arc::new(Directory::new(dir)),
            main: self.clone(),
            background: self.clone(),
        }
    }
}

/// One volume's directory. It holds that open, and each file that the next boot needs.
pub struct DirDisk {
    files: Arc<Directory>,
    main: DiskThreads,
    background: DiskThreads,
}

impl DirDisk {
    /// With a thread for each lane. A boot builds its state on the thread that read the bytes, and
    /// the allocator would not use memory again that another thread had freed.
    pub(super) fn with_own_threads(dir: Dir) -> io::Result<Self> {
        Ok(Self { background: DiskThreads::spawn(1)?, ..DiskThreads::spawn(1)?.disk(dir) })
    }
}

impl Disk for DirDisk {
    fn submit(&self, op: DiskOp, done: Completion) {
        let threads = if done.lane == Lane::Main { &self.main } else { &self.background };
        if let Err(mpsc::SendError((.., done))) = threads.0.send((self.files.clone(), op, done)) {
            done.finish(Err(io::Error::other("no disk thread is running")));
        }
    }

    fn room(&self) -> u64 {
        self.files.room()
    }

    fn read_block(&self, file: FileName, offset: u32, length: u32, _: Hash) -> io::Result<Vec<u8>> {
        self.files.read_block(file, offset, length)
    }
}
