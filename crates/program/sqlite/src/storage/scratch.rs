//! Journals and temporary files, which last only for as long as they are open.
//!
//! No journal needs to outlive its connection, since a commit reaches the volume whole or not at all.
//!
//! They live in memory, of which they share a bounded amount. A large one overflows into the volume, as the strays
//! of a database that does not exist. So a launch removes those that a crash has left.

use super::block::{BLOCK, PlainBlock, blocks_in, pieces};
use super::outbox::{WhileWaiting, WritePurpose};
use super::overflow::{OwedSweeps, ScratchOverflow};
use super::sizes::{ALL_SCRATCH_BYTES, LEAST_SCRATCH_LIMIT, SCRATCH_BYTES};
use crate::patience::Patience;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tallyguard_sdk::{Error, Stall, Volume};

/// Enough to sort or copy all of the volume's data, and a bound on a runaway query.
const MOST_TIMES_THE_VOLUME: usize = 4;
/// Writes within a file's length may take this much more memory, since a rollback makes them after a refusal.
const BYTES_FOR_ROLLBACKS: usize = ALL_SCRATCH_BYTES / 2;
/// A file may hold this much in memory whatever the others do, so that a large sort fails no small statement.
const OWN_BYTES: usize = SCRATCH_BYTES / 8;
/// With less room than this, blocks stay in memory for as long as they can. So those never take the last of it.
const AMPLE_ROOM: usize = 2 * ALL_SCRATCH_BYTES;
const WITH_NO_ROOM: &str = "temporary data, for which the volume's disk has no room,";

/// What the temporary files of one volume share.
pub struct ScratchSpace {
    volume: Volume,
    /// The bytes that they hold in memory.
    held: AtomicUsize,
    owed: OwedSweeps,
}

pub struct Scratch {
    space: Arc<ScratchSpace>,
    patience: Arc<Patience>,
    /// These hide any that have overflowed.
    blocks: BTreeMap<u64, PlainBlock>,
    /// Its part of what the space holds.
    counted: usize,
    length: u64,
    /// How many bytes it holds when it next tries to overflow.
    next_try: usize,
    overflow: Option<Box<ScratchOverflow>>,
}

impl ScratchSpace {
    pub fn new(volume: &Volume) -> Arc<Self> {
        let (held, owed) = Default::default();
        Arc::new(Self { volume: volume.clone(), held, owed })
    }

    /// Removes the closed files that could not be removed as they closed.
    pub fn sweep_what_is_owed(&self, patience: &Arc<Patience>) {
        self.owed.sweep(&self.volume, patience);
    }
}

impl Scratch {
    pub fn new(space: &Arc<ScratchSpace>, patience: &Arc<Patience>) -> Self {
        let (space, patience, blocks) = (space.clone(), patience.clone(), BTreeMap::new());
        let next_try = SCRATCH_BYTES;
        Self { space, patience, blocks, counted: 0, length: 0, next_try, overflow: None }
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
        match &self.overflow {
            Some(overflow) => overflow.with_block(index, take),
            None => Ok(take(&[0; BLOCK])),
        }
    }

    pub fn write(
        &mut self,
        offset: u64,
        bytes: &[u8],
        meanwhile: WhileWaiting,
    ) -> Result<(), Error> {
        for piece in pieces(offset, bytes.len()) {
            let (end, part) = (offset + piece.in_buffer.end as u64, &bytes[piece.in_buffer]);
            if let Some(block) = self.blocks.get_mut(&piece.index) {
                block[piece.in_block].copy_from_slice(part);
            } else {
                self.make_room_for_a_block(end > self.length, meanwhile)?;
                let mut block = match part.len() {
                    BLOCK => PlainBlock::zeroed(),
                    _ => self.with_overflowed(piece.index, PlainBlock::copy_of)?,
                };
                block[piece.in_block].copy_from_slice(part);
                self.blocks.insert(piece.index, block);
                self.count();
            }
            self.length = self.length.max(end);
        }
        Ok(())
    }

    /// Brings its part of what all the files hold up to date.
    fn count(&mut self) {
        let own = self.blocks.len() * BLOCK;
        let change = own.wrapping_sub(std::mem::replace(&mut self.counted, own));
        self.space.held.fetch_add(change, Relaxed);
    }

    fn make_room_for_a_block(&mut self, grows: bool, meanwhile: WhileWaiting) -> Result<(), Error> {
        let (all, own) = (self.space.held.load(Relaxed) + BLOCK, self.counted + BLOCK);
        if !self.space.volume.may_spill() {
            return check_limit("temporary file", own, LEAST_SCRATCH_LIMIT);
        }
        let limit = ALL_SCRATCH_BYTES + if grows { 0 } else { BYTES_FOR_ROLLBACKS };
        let must = all > limit && own > OWN_BYTES;
        if !must && own <= self.next_try {
            return Ok(());
        }
        let size = self.space.volume.snapshot()?.size_if_large()?;
        // Unless it must, it does not make a small volume a large one, which that would stay for ever.
        let goes = must || size.is_some() && self.space.volume.room_on_disk()? >= AMPLE_ROOM;
        let outcome = match goes {
            true => self.overflow(size.unwrap_or(0), must, grows, meanwhile),
            false => Ok(()),
        };
        self.count();
        self.next_try = self.counted + SCRATCH_BYTES;
        match outcome? {
            () if must && !self.blocks.is_empty() => check_limit(WITH_NO_ROOM, all, limit),
            () => Ok(()),
        }
    }

    /// It keeps the blocks that the volume has no room for.
    fn overflow(
        &mut self,
        volume_bytes: usize,
        must: bool,
        grows: bool,
        meanwhile: WhileWaiting,
    ) -> Result<(), Error> {
        let limit = LEAST_SCRATCH_LIMIT.max(MOST_TIMES_THE_VOLUME * volume_bytes);
        let new = || ScratchOverflow::new(&self.space.volume, &self.patience, limit);
        let overflow = self.overflow.get_or_insert_with(new);
        if grows {
            check_limit("temporary file", self.length as usize, overflow.limit)?;
        }
        let purpose = if must { WritePurpose::Data } else { WritePurpose::Optional };
        match overflow.store(&mut self.blocks, self.length, purpose, meanwhile) {
            Err(Error::TooLarge { .. }) => Ok(()),
            Err(Error::Unavailable(Stall::Backlog | Stall::MakingRoom)) if !must => Ok(()),
            outcome => outcome,
        }
    }

    /// It cannot fail, since that would leave a rollback undone.
    pub fn resize(&mut self, length: u64) {
        if length < self.length {
            self.blocks.split_off(&blocks_in(length));
            if let Some(last) = self.blocks.get_mut(&(length / BLOCK as u64)) {
                last[(length % BLOCK as u64) as usize..].fill(0);
            }
            self.count();
            self.next_try = self.next_try.min(self.counted + SCRATCH_BYTES);
            self.overflow.iter_mut().for_each(|overflow| overflow.cut(length));
        }
        self.length = length;
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        self.blocks.clear();
        self.count();
        self.overflow.take().into_iter().for_each(|it| it.remove(&self.space.owed));
    }
}

fn check_limit(what: &'static str, found: usize, limit: usize) -> Result<(), Error> {
    if found > limit { Err(Error::TooLarge { what, found, limit }) } else { Ok(()) }
}
