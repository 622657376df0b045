//! Journals and temporary files, which last only for as long as they are open.
//!
//! No journal needs to outlive its connection, since a commit reaches the volume whole or not at all.
//!
//! They live in memory. In a volume that has outgrown memory, a large one overflows into the volume, as the
//! strays of a database that does not exist. So a launch removes those that a crash has left.

use super::block::{BLOCK, PlainBlock, blocks_in, pieces};
use super::outbox::{Outbox, StoredWrite};
use super::sizes::{BLOCKS_A_PIECE, SCRATCH_BYTES};
use super::stored::{DatabaseKeys, Header, StoredDatabase, StoredPlace};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tallyguard_sdk::{Error, Volume};

/// The most that it holds in memory.
const MAX_IN_MEMORY: usize = 1 << 30;
/// Enough to sort or copy all of the volume's data, and a bound on a runaway query.
const MOST_TIMES_THE_VOLUME: usize = 4;

pub struct Scratch {
    volume: Volume,
    /// These hide any that have overflowed.
    blocks: BTreeMap<u64, PlainBlock>,
    length: u64,
    /// How many blocks it holds when it next tries to overflow.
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
}

impl Scratch {
    pub fn new(volume: &Volume) -> Self {
        let (blocks, next_try) = (BTreeMap::new(), SCRATCH_BYTES / BLOCK);
        Self { volume: volume.clone(), blocks, length: 0, next_try, overflow: None }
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
        match self.overflow.as_ref().filter(|overflow| index < overflow.end) {
            Some(it) => StoredDatabase::newest(&self.volume, &it.outbox.keys)?
                .with_block(StoredPlace::First(index), take),
            None => Ok(take(&[0; BLOCK])),
        }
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
        if self.blocks.len() > self.next_try {
            self.overflow_if_it_can()?;
            self.next_try = self.blocks.len() + SCRATCH_BYTES / BLOCK;
        }
        match self.blocks.len() * BLOCK {
            ..=MAX_IN_MEMORY => Ok(()),
            found => Err(Error::TooLarge { what: "temporary file", found, limit: MAX_IN_MEMORY }),
        }
    }

    /// A write that fills the disk would end the instance, though the program may only have asked to read.
    fn overflow_if_it_can(&mut self) -> Result<(), Error> {
        let Some(usage) = self.volume.snapshot()?.usage_if_large()? else { return Ok(()) };
        let limit =
            self.overflow.as_ref().map_or(MOST_TIMES_THE_VOLUME * usage.bytes, |it| it.limit);
        if self.length > limit as u64 || self.volume.room_on_disk()? < 2 * self.blocks.len() * BLOCK
        {
            return Ok(());
        }
        let overflow =
            self.overflow.get_or_insert_with(|| ScratchOverflow::new(&self.volume, limit));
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
            self.overflow.iter_mut().for_each(|overflow| overflow.end = overflow.end.min(end));
        }
        self.length = length;
        Ok(())
    }
}

impl ScratchOverflow {
    fn new(volume: &Volume, limit: usize) -> Box<Self> {
        static LAST: AtomicU64 = AtomicU64::new(0);
        // An earlier launch's may still be there, if their sweep failed.
        let name =
            format!("tallyguard:temporary-{}-{}", volume.epoch(), LAST.fetch_add(1, Relaxed));
        let outbox = Outbox::new(volume, &DatabaseKeys::new(name.as_bytes()));
        Box::new(Self { outbox, header: Header::default(), end: 0, limit })
    }
}

impl Drop for ScratchOverflow {
    fn drop(&mut self) {
        // If this fails, the next launch removes them.
        let _ = self.outbox.sweep_all();
    }
}
