//! A modelled disk as the SDK's [`Disk`], with syncs that take as long as the caller says.

use super::{ModelDisk, Started};
use tallyguard_sdk::FileName;
use tallyguard_sdk::protocol::Hash;
use tallyguard_sdk::{Completion, Disk, DiskOp};

/// A sync that a volume is waiting for.
#[must_use]
pub struct PendingSync {
    disk: ModelDisk,
    started: Started,
    done: Completion,
}

impl PendingSync {
    pub fn finish(self) {
        if let Some(result) = self.disk.finish(self.started) {
            self.done.finish(result);
        }
    }
}

struct Mounted<S> {
    disk: ModelDisk,
    life: u64,
    schedule: S,
}

impl ModelDisk {
    /// The disk for one launch. Each sync goes to `schedule`, and all else finishes at once.
    /// After a crash or a restore, that launch can neither change the disk nor hear from it.
    pub fn mount<S>(&self, schedule: S) -> impl Disk + use<S>
    where
        S: Fn(PendingSync) + Send + Sync + 'static,
    {
        Mounted { disk: self.clone(), life: self.life(), schedule }
    }
}

impl<S: Fn(PendingSync) + Send + Sync + 'static> Disk for Mounted<S> {
    fn submit(&self, op: DiskOp, done: Completion) {
        match self.disk.start_in(self.life, op) {
            Some(started) if started.needs_sync() => {
                (self.schedule)(PendingSync { disk: self.disk.clone(), started, done });
            }
            Some(started) => done.finish(started.reply),
            None => {}
        }
    }

    fn read_block(
        &self,
        file: FileName,
        offset: u32,
        length: u32,
        _: Hash,
    ) -> std::io::Result<Vec<u8>> {
        self.disk.read_block(file, offset, length)
    }
}
