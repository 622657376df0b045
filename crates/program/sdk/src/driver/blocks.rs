//! The driver as a source of segments' blocks.
//!
//! A thread cannot leave a read that hangs. So a call reads only what is at hand, and waits for other threads to
//! read the rest, for at most its timeout.

use super::pool::ReadPool;
use super::{Disk, Driver};
use crate::Stall;
use crate::disk::FileName;
use crate::segment::{BlockAddress, BlockSource, ReadFailure};
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::{Duration, Instant};
use tallyguard_protocol::ids::Hash;

#[derive(Default)]
pub(super) struct DiskReaders {
    /// Its tasks wait for nothing but the disk, and do not keep the volume alive.
    pool: ReadPool,
    last_timeout: Mutex<Option<Instant>>,
}

/// A read on the pool. It is not begun once this has been dropped.
struct AskedBlock {
    answer: mpsc::Receiver<io::Result<Vec<u8>>>,
    _wanted: Arc<()>,
}

impl DiskReaders {
    fn last_timeout(&self) -> MutexGuard<'_, Option<Instant>> {
        self.last_timeout.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn ask(&self, disk: &Arc<dyn Disk>, at: BlockAddress) -> AskedBlock {
        let (disk, (sender, answer)) = (Arc::downgrade(disk), mpsc::sync_channel(1));
        let read = move || {
            // The disk is let go first, since the caller may drop the volume as soon as it has the block.
            let block = disk.upgrade().map(|disk| read_from(&*disk, at));
            block.into_iter().for_each(|block| drop(sender.send(block)));
        };
        AskedBlock { answer, _wanted: self.pool.run_if_wanted(Box::new(read)) }
    }
}

fn read_from(disk: &dyn Disk, at: BlockAddress) -> io::Result<Vec<u8>> {
    disk.read_block(at.file, at.offset, at.length, at.hash)
}

impl Driver {
    pub(super) fn segments(&self) -> &dyn Disk {
        self.disk.as_deref().expect("only a store has segments")
    }

    /// How long a call that has stood in line `since` then may wait for each block. Behind reads that have timed
    /// out it gets only the rest of its timeout, or each in the line would wait for a timeout more than the last.
    pub(crate) fn patience_after(&self, since: Instant) -> Duration {
        let last_timeout = self.read_aids.get().and_then(|aids| *aids.disk.last_timeout());
        match last_timeout >= Some(since) {
            true => self.timeout.saturating_sub(since.elapsed()),
            false => self.timeout,
        }
    }

    /// Reads those of `wanted` that are not in `had`, at the same time. It ends with the first that fails.
    fn read_the_rest(
        &self,
        wanted: &[BlockAddress],
        had: Vec<Option<Vec<u8>>>,
        patience: Duration,
    ) -> Vec<io::Result<Vec<u8>>> {
        let (disk, readers) = (self.disk.as_ref().expect("it has segments"), &self.aids().disk);
        // A disk that gives up by itself can tell damage from silence, so its word is waited for.
        let patience = match disk.never_hangs() && patience == self.timeout {
            true => Duration::MAX,
            false => patience,
        };
        let own = had.iter().position(Option::is_none).filter(|_| patience == Duration::MAX);
        let ask = |at: usize| {
            (had[at].is_none() && Some(at) != own).then(|| readers.ask(disk, wanted[at]))
        };
        let (asked, mut blocks) = (Vec::from_iter((0..wanted.len()).map(ask)), Vec::new());
        let gave_up = |_| match disk.never_hangs() {
            true => Err(ErrorKind::TimedOut.into()),
            false => Err(io::Error::new(ErrorKind::TimedOut, Stall::DiskStalled)),
        };
        for ((at, had), asked) in wanted.iter().zip(had).zip(asked) {
            blocks.push(match (had, asked) {
                (Some(block), _) => Ok(block),
                (_, Some(asked)) => asked.answer.recv_timeout(patience).unwrap_or_else(gave_up),
                (None, None) => read_from(&**disk, *at),
            });
            if let Some(Err(error)) = blocks.last() {
                if error.kind() == ErrorKind::TimedOut {
                    *readers.last_timeout() = Some(Instant::now());
                }
                break;
            }
        }
        blocks
    }
}

impl BlockSource for Arc<Driver> {
    fn read_block(
        &self,
        file: FileName,
        offset: u32,
        length: u32,
        hash: Hash,
    ) -> io::Result<Vec<u8>> {
        self.segments().read_block(file, offset, length, hash)
    }

    fn block_at_hand(&self, at: BlockAddress) -> io::Result<Vec<u8>> {
        let block = self.segments().block_at_hand(at.file, at.offset, at.length);
        block.ok_or(ErrorKind::WouldBlock.into())
    }

    fn read_within(&self, at: BlockAddress, patience: Duration) -> io::Result<Vec<u8>> {
        if patience == Duration::MAX {
            return read_from(self.segments(), at);
        }
        let later = |_| self.read_the_rest(&[at], vec![None], patience).remove(0);
        self.block_at_hand(at).or_else(later)
    }

    fn read_blocks(&self, wanted: &[BlockAddress], patience: Duration) -> Vec<io::Result<Vec<u8>>> {
        let quick = match self.segments().can_read_together() {
            true => self.segments().read_together(wanted),
            false => wanted.iter().map(|it| self.block_at_hand(*it).ok()).collect(),
        };
        self.read_the_rest(wanted, quick, patience)
    }

    fn reopen(&self, file: FileName) -> bool {
        self.segments().reopen(file)
    }

    /// This thread may be in a body, and so may not take the lock.
    fn note_damage(&self, &ReadFailure { file, .. }: &ReadFailure) {
        let driver = self.clone();
        self.read_on_pool(move || driver.tell(|state| state.instance.segment_failed(file)));
    }
}
