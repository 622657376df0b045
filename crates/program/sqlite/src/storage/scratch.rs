//! Journals and temporary files, which last only for as long as they are open.
//!
//! No journal needs to outlive its connection, since a commit reaches the volume whole or not at all.
//!
//! They live in memory, of which they share a bounded amount. A large one overflows into the volume, as the strays
//! of a database that does not exist. So a launch removes those that a crash has left.

use super::block::{BLOCK, PlainBlock, blocks_in, pieces};
use super::outbox::{Outbox, StoredWrite};
use super::read_ahead::ReadAhead;
use super::sizes::{ALL_SCRATCH_BYTES, BLOCKS_A_PIECE, LEAST_SCRATCH_LIMIT, SCRATCH_BYTES};
use super::stored::{DatabaseKeys, Header, StoredPlace};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use tallyguard_sdk::{Error, Volume};

/// Enough to sort or copy all of the volume's data, and a bound on a runaway query.
const MOST_TIMES_THE_VOLUME: usize = 4;
/// A file may hold this much in memory whatever the others do, so that a large sort fails no small statement.
const OWN_BYTES: usize = SCRATCH_BYTES / 8;
/// SQLite's sorter merges 16 parts of a file at a time.
const READERS: usize = 18;
const WITH_NO_ROOM: &str = "temporary data, for which the volume's disk has no room,";

/// What the temporary files of one volume share.
#[derive(Clone)]
pub struct ScratchSpace {
    volume: Volume,
    /// The bytes that they hold in memory.
    held: Arc<AtomicUsize>,
}

pub struct Scratch {
    space: ScratchSpace,
    /// These hide any that have overflowed.
    blocks: BTreeMap<u64, PlainBlock>,
    /// Its part of what the space holds.
    counted: usize,
    length: u64,
    /// How many bytes it holds when it next tries to overflow.
    next_try: usize,
    overflow: Option<Box<ScratchOverflow>>,
}

struct ScratchOverflow {
    outbox: Outbox,
    header: Header,
    /// Those from here on have been cut off, or were never stored.
    end: u64,
    /// The most that the file may take in the volume.
    limit: usize,
    ahead: RefCell<ReadAhead<READERS>>,
}

impl ScratchSpace {
    pub fn new(volume: &Volume) -> Self {
        Self { volume: volume.clone(), held: Arc::default() }
    }
}

impl Scratch {
    pub fn new(space: &ScratchSpace) -> Self {
        let (space, blocks, next_try) = (space.clone(), BTreeMap::new(), SCRATCH_BYTES);
        Self { space, blocks, counted: 0, length: 0, next_try, overflow: None }
    }

    pub fn length(&self) -> u64 {
        self.length
    }

    /// Bytes past the end read as zeros.
    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), Error> {
        for piece in pieces(offset, buffer.len()) {
            let copy =
                |block: &[u8]| buffer[piece.in_buffer].copy_from_slice(&block[piece.in_block]);
            match self.blocks.get(&piece.index) {
                Some(block) => copy(block),
                None => self.with_overflowed(piece.index, copy)?,
            }
        }
        Ok(())
    }

    fn with_overflowed<T>(&self, index: u64, take: impl FnOnce(&[u8]) -> T) -> Result<T, Error> {
        let Some(overflow) = self.overflow.as_ref().filter(|overflow| index < overflow.end) else {
            return Ok(take(&[0; BLOCK]));
        };
        // A temporary table can stay open for days, so it keeps no snapshot.
        let fetch = |indexes: Range<u64>| {
            let places = indexes.map(|index| Ok(StoredPlace::First(index)));
            overflow.outbox.keys.get_many(&self.space.volume.snapshot()?, places)
        };
        let held = overflow.ahead.borrow_mut().get(index, overflow.end, fetch);
        let alone =
            || overflow.outbox.keys.get(&self.space.volume.snapshot()?, StoredPlace::First(index));
        let block = held.map_or_else(alone, Ok)?;
        Ok(take(block.as_deref().unwrap_or(&[0; BLOCK])))
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        self.length = self.length.max(offset + bytes.len() as u64);
        for piece in pieces(offset, bytes.len()) {
            let part = &bytes[piece.in_buffer];
            if let Some(block) = self.blocks.get_mut(&piece.index) {
                block[piece.in_block].copy_from_slice(part);
            } else if part.len() == BLOCK {
                self.blocks.insert(piece.index, PlainBlock::copy_of(part));
            } else {
                let mut block = self.with_overflowed(piece.index, PlainBlock::copy_of)?;
                block[piece.in_block].copy_from_slice(part);
                self.blocks.insert(piece.index, block);
            }
        }
        let (all, own) = (self.count(), self.counted);
        if !self.space.volume.may_spill() {
            return check_limit("temporary file", own, LEAST_SCRATCH_LIMIT);
        }
        let must = all > ALL_SCRATCH_BYTES && own > OWN_BYTES;
        if must || own > self.next_try {
            self.overflow_if_it_can(must)?;
            self.count();
            self.next_try = self.counted + SCRATCH_BYTES;
        }
        match must && !self.blocks.is_empty() {
            true => check_limit(WITH_NO_ROOM, all, ALL_SCRATCH_BYTES),
            false => Ok(()),
        }
    }

    /// Brings its part up to date, and returns what all the files hold.
    fn count(&mut self) -> usize {
        let own = self.blocks.len() * BLOCK;
        let change = own.wrapping_sub(std::mem::replace(&mut self.counted, own));
        self.space.held.fetch_add(change, Relaxed).wrapping_add(change)
    }

    /// Unless it `must`, it does not make a small volume a large one, which that would stay for ever.
    fn overflow_if_it_can(&mut self, must: bool) -> Result<(), Error> {
        let volume = &self.space.volume;
        let size = volume.snapshot()?.size_if_large()?;
        // A write that fills the disk would end the instance, though the program may only have asked to read.
        let room = if size.is_some() { 2 } else { 3 } * self.counted;
        if size.is_none() && !must || volume.room_on_disk()? < room {
            return Ok(());
        }
        let limit = LEAST_SCRATCH_LIMIT.max(MOST_TIMES_THE_VOLUME * size.unwrap_or(0));
        let overflow = self.overflow.get_or_insert_with(|| ScratchOverflow::new(volume, limit));
        check_limit("temporary file", self.length as usize, overflow.limit)?;
        overflow.ahead.take();
        // What was cut off would show again.
        let (cut, end) = (overflow.end..overflow.header.blocks, blocks_in(self.length));
        let zeros = cut.filter(|index| *index < end && !self.blocks.contains_key(index));
        let zeros = Vec::from_iter(zeros.map(|index| (index, None)));
        let held =
            self.blocks.iter().map(|(index, block)| (*index, PlainBlock::unless_zero(block)));
        let mut all = zeros
            .into_iter()
            .chain(held)
            .map(|(index, it)| (StoredPlace::First(index), it))
            .peekable();
        while all.peek().is_some() {
            overflow.header =
                Header { blocks: overflow.header.blocks.max(end), ..overflow.header.next() };
            let (header, blocks) =
                (overflow.header.clone(), all.by_ref().take(BLOCKS_A_PIECE).collect());
            overflow.outbox.send(StoredWrite { header, blocks, is_deletion: false })?;
        }
        overflow.end = end;
        self.blocks.clear();
        Ok(())
    }

    pub fn resize(&mut self, length: u64) -> Result<(), Error> {
        if length < self.length {
            let end = blocks_in(length);
            self.write(
                length,
                &[0; BLOCK][..(self.length.min(end * BLOCK as u64) - length) as usize],
            )?;
            self.blocks.split_off(&end);
            self.count();
            self.overflow.iter_mut().for_each(|overflow| overflow.end = overflow.end.min(end));
        }
        self.length = length;
        Ok(())
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        self.space.held.fetch_sub(self.counted, Relaxed);
    }
}

fn check_limit(what: &'static str, found: usize, limit: usize) -> Result<(), Error> {
    if found > limit { Err(Error::TooLarge { what, found, limit }) } else { Ok(()) }
}

impl ScratchOverflow {
    fn new(volume: &Volume, limit: usize) -> Box<Self> {
        static LAST: AtomicU64 = AtomicU64::new(0);
        // An earlier launch's may still be there, if their sweep failed.
        let name =
            format!("tallyguard:temporary-{}-{}", volume.epoch(), LAST.fetch_add(1, Relaxed));
        let outbox = Outbox::new(volume, &DatabaseKeys::new(name.as_bytes()));
        Box::new(Self {
            outbox,
            header: Header::default(),
            end: 0,
            limit,
            ahead: RefCell::default(),
        })
    }
}

impl Drop for ScratchOverflow {
    fn drop(&mut self) {
        // If this fails, the next launch removes them.
        let _ = self.outbox.sweep_all();
    }
}
