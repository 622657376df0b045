//! The part of a temporary file that lies in the volume, as the strays of a database that does not exist.

use super::block::{BLOCK, PlainBlock, blocks_in};
use super::outbox::{Outbox, StoredWrite, WhileWaiting, WritePurpose};
use super::read_ahead::ReadAhead;
use super::sizes::{BLOCKS_A_PIECE, DELETIONS_A_PIECE};
use super::stored::{DatabaseKeys, Header, StoredPlace};
use crate::mutex::lock;
use crate::patience::Patience;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use tallyguard_sdk::{Error, Volume, note_heap_churn};

/// SQLite's sorter merges 16 parts of a file at a time.
const READERS: usize = 18;

pub struct ScratchOverflow {
    outbox: Outbox,
    /// That of the last write which the volume took.
    header: Header,
    /// The bytes from here on have been cut off, or were never stored.
    end: u64,
    /// The most that the file may take in the volume.
    pub limit: usize,
    ahead: RefCell<ReadAhead<READERS>>,
}

/// The keys of closed files that the volume would not remove, as during an outage.
#[derive(Default)]
pub struct OwedSweeps {
    /// Every statement asks this.
    has_any: AtomicBool,
    keys: Mutex<Vec<DatabaseKeys>>,
}

impl ScratchOverflow {
    pub fn new(volume: &Volume, patience: &Arc<Patience>, limit: usize) -> Box<Self> {
        static LAST: AtomicU64 = AtomicU64::new(0);
        // An earlier launch's may still be there, if their sweep failed.
        let name =
            format!("tallyguard:temporary-{}-{}", volume.epoch(), LAST.fetch_add(1, Relaxed));
        let outbox = Outbox::new(volume, &DatabaseKeys::new(name.as_bytes()), patience);
        let (header, end, ahead) = Default::default();
        Box::new(Self { outbox, header, end, limit, ahead })
    }

    pub fn with_block<T>(&self, index: u64, take: impl FnOnce(&[u8]) -> T) -> Result<T, Error> {
        let kept = self.end.saturating_sub(index * BLOCK as u64);
        if kept == 0 {
            return Ok(take(&[0; BLOCK]));
        }
        // A temporary table can stay open for days, so it keeps no snapshot.
        let Outbox { volume, keys, .. } = &self.outbox;
        let fetch = |indexes: Range<u64>| {
            keys.get_many(&volume.snapshot()?, indexes.map(|index| Ok(StoredPlace::First(index))))
        };
        let held = self.ahead.borrow_mut().get(index, blocks_in(self.end), fetch)?;
        let alone = || keys.get(&volume.snapshot()?, StoredPlace::First(index));
        let block = held.map_or_else(alone, Ok)?;
        let block = block.as_deref().unwrap_or(&[0; BLOCK]);
        if kept >= BLOCK as u64 {
            return Ok(take(block));
        }
        let mut cut = PlainBlock::copy_of(block);
        cut[kept as usize..].fill(0);
        Ok(take(&cut))
    }

    /// Moves the `blocks` of a file of `length` bytes here. After a failure they have those that it did not move.
    pub fn store(
        &mut self,
        blocks: &mut BTreeMap<u64, PlainBlock>,
        length: u64,
        purpose: WritePurpose,
        meanwhile: WhileWaiting,
    ) -> Result<(), Error> {
        // What was cut off would show again.
        self.sweep_past_the_end()?;
        let last = self.end / BLOCK as u64;
        if last < blocks_in(self.end) && !blocks.contains_key(&last) {
            blocks.insert(last, self.with_block(last, PlainBlock::copy_of)?);
        }
        self.end = blocks_in(length) * BLOCK as u64;
        self.ahead.take();
        while let Some((&last, _)) = blocks.iter().take(BLOCKS_A_PIECE).next_back() {
            let piece = blocks.range(..=last);
            let piece =
                piece.map(|(at, it)| (StoredPlace::First(*at), PlainBlock::unless_zero(it)));
            let header = Header { blocks: self.header.blocks.max(last + 1), ..self.header.next() };
            self.send(StoredWrite { header, blocks: piece.collect(), purpose }, meanwhile)?;
            *blocks = blocks.split_off(&(last + 1));
        }
        Ok(())
    }

    fn send(&mut self, write: StoredWrite, meanwhile: WhileWaiting) -> Result<(), Error> {
        let header = write.header.clone();
        note_heap_churn(write.blocks.len() * BLOCK);
        self.outbox.send(write, meanwhile).map(|()| self.header = header)
    }

    /// If the volume will not remove the rest now, the next overflow or the file's end does.
    pub fn cut(&mut self, length: u64) {
        self.end = self.end.min(length);
        let _ = self.sweep_past_the_end();
    }

    /// It goes backwards, so that each piece leaves less to do.
    fn sweep_past_the_end(&mut self) -> Result<(), Error> {
        let end = blocks_in(self.end);
        if self.header.blocks > end {
            // It need not wait for the writes of data.
            self.outbox = self.outbox.sibling();
        }
        while self.header.blocks > end {
            let first = end.max(self.header.blocks.saturating_sub(DELETIONS_A_PIECE as u64));
            let blocks = (first..self.header.blocks).map(|at| (StoredPlace::First(at), None));
            let header = Header { blocks: first, ..self.header.next() };
            self.send(
                StoredWrite { header, blocks: blocks.collect(), purpose: WritePurpose::Sweep },
                &|| (),
            )?;
        }
        Ok(())
    }

    pub fn remove(mut self, owed: &OwedSweeps) {
        self.cut(0);
        if self.header.blocks > 0 {
            owed.add(self.outbox.keys);
        }
    }
}

impl OwedSweeps {
    fn add(&self, keys: DatabaseKeys) {
        lock(&self.keys).push(keys);
        self.has_any.store(true, Relaxed);
    }

    pub fn sweep(&self, volume: &Volume, patience: &Arc<Patience>) {
        if self.has_any.load(Relaxed) && self.has_any.swap(false, Relaxed) {
            let owed = std::mem::take(&mut *lock(&self.keys));
            let fails = |keys: &_| Outbox::new(volume, keys, patience).sweep_all().is_err();
            owed.into_iter().filter(fails).for_each(|keys| self.add(keys));
        }
    }
}
