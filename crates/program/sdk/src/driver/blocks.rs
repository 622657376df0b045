//! The driver as a source of segments' blocks.

use super::{Disk, Driver};
use crate::disk::FileName;
use crate::segment::{BlockAddress, BlockSource, ReadFailure};
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use tallyguard_protocol::ids::Hash;

/// How many of the pool's threads help one caller with its blocks.
const MOST_HELPERS: usize = 7;

impl Driver {
    pub(super) fn segments(&self) -> &dyn Disk {
        self.disk.as_deref().expect("only a store has segments")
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
        block.ok_or(io::ErrorKind::WouldBlock.into())
    }

    /// The caller reads too, so it waits only for reads that have begun, however busy the pool is.
    fn read_blocks(&self, wanted: &[BlockAddress]) -> Vec<io::Result<Vec<u8>>> {
        let quick = match self.segments().can_read_together() {
            true => self.segments().read_together(wanted),
            false => wanted.iter().map(|it| self.block_at_hand(*it).ok()).collect(),
        };
        let lacks = || io::ErrorKind::WouldBlock.into();
        let mut blocks = Vec::from_iter(quick.into_iter().map(|block| block.ok_or_else(lacks)));
        let lacking = wanted.iter().copied().enumerate().filter(|(at, _)| blocks[*at].is_err());
        let (sender, results) = mpsc::channel();
        let shared = Arc::new(SharedReads { wanted: lacking.collect(), next: 0.into(), sender });
        for _ in 1..shared.wanted.len().min(MOST_HELPERS + 1) {
            let (shared, driver) = (shared.clone(), Arc::downgrade(self));
            self.read_on_pool(move || while shared.read_one(|| driver.upgrade()) {});
        }
        while shared.read_one(|| Some(self.clone())) {}
        results.iter().take(shared.wanted.len()).for_each(|(at, block)| blocks[at] = block);
        blocks
    }

    /// This thread may be in a body, and so may not take the lock.
    fn note_damage(&self, &ReadFailure { file, .. }: &ReadFailure) {
        let driver = self.clone();
        self.read_on_pool(move || driver.tell(|state| state.instance.segment_failed(file)));
    }
}

/// Blocks that several threads read, each with its place among the caller's.
struct SharedReads {
    wanted: Vec<(usize, BlockAddress)>,
    next: AtomicUsize,
    sender: mpsc::Sender<(usize, io::Result<Vec<u8>>)>,
}

impl SharedReads {
    /// False if none is left. A helper holds the volume only while the caller does, which may be about to drop it.
    fn read_one(&self, driver: impl FnOnce() -> Option<Arc<Driver>>) -> bool {
        let Some(&(at, it)) = self.wanted.get(self.next.fetch_add(1, Ordering::Relaxed)) else {
            return false;
        };
        let driver = driver().expect("the caller waits for this block");
        let block = driver.segments().read_block(it.file, it.offset, it.length, it.hash);
        drop(driver);
        self.sender.send((at, block)).is_ok()
    }
}
