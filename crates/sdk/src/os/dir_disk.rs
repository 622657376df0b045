//! A volume's files in a real directory, served by a few blocking threads.

use super::Directory;
use crate::{Completion, Disk, DiskOp};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use tallyguard_enclave::Dir;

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
        tallyguard_io::spawn_pool("volume-disk", count, serve).map(Self)
    }

    /// A disk for the volume in `dir`, served by these threads.
    pub fn disk(&self, dir: Dir) -> DirDisk {
        DirDisk { files: Arc::new(Directory::new(dir)), threads: self.clone() }
    }
}

/// One volume's directory. It holds that and its log open, and a checkpoint while one is written.
pub struct DirDisk {
    files: Arc<Directory>,
    threads: DiskThreads,
}

impl Disk for DirDisk {
    fn submit(&self, op: DiskOp, done: Completion) {
        if let Err(mpsc::SendError((.., done))) =
            self.threads.0.send((self.files.clone(), op, done))
        {
            done.finish(Err(io::Error::other("no disk thread is running")));
        }
    }
}
