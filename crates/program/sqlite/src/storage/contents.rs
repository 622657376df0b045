//! The bytes of a sealed database, as one transaction sees them.
//!
//! Writes are buffered, and a commit makes them one write to the volume. So the volume only ever
//! shows committed states, whatever SQLite's journal and sync settings are.
//!
//! A large transaction sends blocks ahead of its commit, to where no reader looks: those that it appends lie
//! past the committed length, and those that it overwrites go to their other places. The commit then moves the
//! length and changes the maps. The volume keeps its writes in order, so the commit's ack covers them.

use super::block::{BLOCK, PlainBlock, blocks_in, pieces};
use super::block_set::BlockSet;
use super::draft::{BlockMap, UncommittedBlocks};
use super::outbox::{Ack, Outbox, StoredWrite, WritePurpose};
use super::shared::SharedDatabase;
use super::sizes::MAX_DRAFT;
use super::stamp::{self, WriterStamp};
use super::stored::{Header, PlacedBlocks, StoredDatabase, StoredPlace};
use crate::patience::Patience;
use std::ops::Range;
use std::sync::Arc;
use tallyguard_sdk::Error;

/// All of its maps must fit in one write, beside half a draft.
const MAX_DATABASE: usize = 512 << 30;
/// Its key, and its share of the sealing.
const MOST_BYTES_BESIDE_A_BLOCK: usize = 512;
/// The bytes of the file by which SQLite tells whether its own cache is still good.
const VERSION: Range<usize> = 24..40;

/// A write that the volume has taken.
pub struct SentCommit {
    pub ack: Ack,
    pub bytes: usize,
}

/// What every transaction reads first. A connection keeps it until the next commit, which halves a lookup's reads.
pub struct FileStart {
    commit: u64,
    header: Header,
    version: [u8; VERSION.end - VERSION.start],
}

pub struct FileContents {
    shared: Arc<SharedDatabase>,
    patience: Arc<Patience>,
    /// A writer's follows its writes, which no other connection's come between.
    stored: Result<StoredDatabase, Error>,
    /// The number of the commit that it shows.
    commit: u64,
    length: u64,
    /// From the transaction's first change. The strays are then its own.
    changes: Option<Box<FileChanges>>,
}

struct FileChanges {
    draft: UncommittedBlocks,
    /// The committed blocks for which the transaction has others, in their other places.
    moved: BlockSet,
    /// Those that it has ever moved, though it may have changed them back.
    spare: BlockSet,
    outbox: Outbox,
    /// Why one of the changes failed. The transaction can then only be rolled back.
    failure: Option<Error>,
}

impl FileContents {
    /// It brings `start` up to date.
    pub fn newest(
        shared: &Arc<SharedDatabase>,
        patience: &Arc<Patience>,
        start: &mut Option<FileStart>,
    ) -> Result<Self, Error> {
        let (stored, commit) = shared.newest(start.as_ref().map(|it| (it.commit, &it.header)))?;
        if start.as_ref().is_none_or(|it| it.commit != commit) {
            let version =
                stored.with_committed(0, |it| std::array::from_fn(|at| it[VERSION][at]))?;
            *start = Some(FileStart { commit, header: stored.header.clone(), version });
        }
        let length = stored.header.length;
        let (shared, patience) = (shared.clone(), patience.clone());
        Ok(Self { shared, patience, stored: Ok(stored), commit, length, changes: None })
    }

    /// These bytes, if `start` has them.
    pub fn known<'a>(&self, start: &'a FileStart, offset: u64, length: usize) -> Option<&'a [u8]> {
        let is_version = (offset, length) == (VERSION.start as u64, VERSION.len());
        (is_version && self.changes.is_none() && start.commit == self.commit)
            .then_some(&start.version)
    }

    pub fn is_newest(&self) -> bool {
        self.shared.commits() == self.commit
    }

    /// Lets go of the segments that merges have replaced, unless the database has changed since the snapshot.
    pub fn renew_snapshot(&mut self) {
        if self.is_newest()
            && let Ok(stored) = &mut self.stored
            && let Ok((newer, commit)) = self.shared.newest(Some((self.commit, &stored.header)))
            && commit == self.commit
        {
            stored.take_snapshot_of(newer);
        }
    }

    pub fn length(&self) -> u64 {
        self.length
    }

    fn stored(&self) -> Result<&StoredDatabase, Error> {
        self.stored.as_ref().map_err(Error::clone)
    }

    /// Bytes past the end read as zeros.
    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), Error> {
        let Some(changes) = &self.changes else { return self.read_committed(offset, buffer) };
        pieces(offset, buffer.len()).try_for_each(|piece| {
            let copy =
                |block: &[u8]| buffer[piece.in_buffer].copy_from_slice(&block[piece.in_block]);
            changes.with_block(self.stored()?, piece.index, copy)
        })
    }

    /// The file as it was before the transaction.
    pub fn read_committed(&self, offset: u64, buffer: &mut [u8]) -> Result<(), Error> {
        pieces(offset, buffer.len()).try_for_each(|piece| {
            let copy =
                |block: &[u8]| buffer[piece.in_buffer].copy_from_slice(&block[piece.in_block]);
            self.stored()?.with_committed(piece.index, copy)
        })
    }

    /// Whether that file has these bytes here.
    pub fn has_committed(&self, offset: u64, bytes: &[u8]) -> Result<bool, Error> {
        pieces(offset, bytes.len()).try_fold(true, |so_far, piece| {
            let is_same = |block: &[u8]| block[piece.in_block] == bytes[piece.in_buffer];
            Ok(so_far && self.stored()?.with_committed(piece.index, is_same)?)
        })
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8], only_deletes: bool) -> Result<(), Error> {
        let length = self.length.max(offset + bytes.len() as u64);
        self.change(length, |contents, changes| {
            changes.stage_bytes(contents.stored()?, offset, bytes)?;
            contents.send_ahead_if_due(changes, only_deletes)
        })
    }

    /// What is cut off becomes zeros, and so leaves the volume.
    pub fn resize(&mut self, length: u64) -> Result<(), Error> {
        let mut cut = pieces(length, self.length.saturating_sub(length) as usize);
        self.change(length, |contents, changes| {
            cut.try_for_each(|piece| {
                let (stored, zeros) = (contents.stored()?, &[0; BLOCK][piece.in_block]);
                if zeros.len() < BLOCK {
                    changes.stage_bytes(stored, length + piece.in_buffer.start as u64, zeros)?;
                } else if piece.index < stored.header.blocks {
                    changes.draft.insert(piece.index, None);
                } else {
                    changes.draft.remove(piece.index);
                }
                contents.send_ahead_if_due(changes, true)
            })
        })
    }

    fn change<T>(
        &mut self,
        length: u64,
        body: impl FnOnce(&mut Self, &mut FileChanges) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let is_first = self.changes.is_none();
        let mut changes = self.changes.take().unwrap_or_else(|| FileChanges::new(self));
        let outcome = changes.failure.clone().map_or(Ok(()), Err).and_then(|()| {
            if is_first {
                self.start_writing(&changes.outbox)?;
            }
            if length > MAX_DATABASE as u64 {
                return Err(Error::TooLarge {
                    what: "database",
                    found: length as usize,
                    limit: MAX_DATABASE,
                });
            }
            self.length = length;
            body(self, &mut changes)
        });
        changes.failure = outcome.as_ref().err().cloned();
        self.changes = Some(changes);
        outcome
    }

    /// Since the snapshot, another writer may have sent blocks ahead and given up.
    fn start_writing(&mut self, outbox: &Outbox) -> Result<(), Error> {
        self.after(|| Ok(()))?;
        match self.stored()?.header.may_have_strays() {
            true => self.after(|| outbox.sweep_all()),
            false => Ok(()),
        }
    }

    /// Takes a new snapshot after `write`, which would have to copy any page that the old one shared.
    fn after<T>(&mut self, write: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
        self.stored = Err(Error::Closed);
        let outcome = write();
        self.stored = StoredDatabase::newest(&self.shared.volume, &self.shared.keys);
        outcome
    }

    fn send_ahead_if_due(
        &mut self,
        changes: &mut FileChanges,
        only_deletes: bool,
    ) -> Result<(), Error> {
        let Header { blocks: stored_blocks, ref spare, .. } = self.stored()?.header;
        let most = if spare.is_empty() { MAX_DRAFT } else { MAX_DRAFT / 2 };
        // A block that is changed again waits for as long as it can, or an index that SQLite keeps
        // spilling would be sealed over and over.
        let first = match () {
            () if changes.draft.weight() > most => 0,
            () if self.length
                >= stored_blocks * BLOCK as u64 + changes.outbox.send_ahead_bytes() =>
            {
                stored_blocks
            }
            () => return Ok(()),
        };
        let mut blocks = changes.draft.split_off(first).into_iter().peekable();
        loop {
            let piece = blocks.by_ref().take(changes.outbox.piece_blocks()).collect();
            let write = changes.ahead(self.stored()?, piece, self.length, only_deletes)?;
            self.admit(&write)?;
            self.after(|| changes.outbox.send(write, &|| ()))?;
            if blocks.peek().is_none() {
                return Ok(());
            }
        }
    }

    fn admit(&self, write: &StoredWrite) -> Result<(), Error> {
        let bytes = write.bytes() + write.blocks.len() * MOST_BYTES_BESIDE_A_BLOCK;
        self.shared.provenance.admit_write(bytes)
    }

    /// Hands the transaction to the volume, if it has changed anything.
    pub fn commit(
        &mut self,
        stamp: WriterStamp,
        is_deletion: bool,
    ) -> Result<Option<SentCommit>, Error> {
        if self.changes.is_none() {
            return Ok(None);
        }
        let sent = self.change(self.length, |contents, changes| {
            let (stored, length) = (contents.stored()?, contents.length);
            let has_moved = changes.moved.iter().next().is_some();
            if changes.draft.is_empty() && !has_moved && length == stored.header.length {
                return Ok(None);
            }
            if length > 0 {
                changes.stage_bytes(stored, stamp::OFFSET as u64, &stamp.to_bytes())?;
            }
            let write = changes.committing(stored, length, is_deletion)?;
            contents.admit(&write)?;
            changes.outbox.wait_for_room(write.bytes())?;
            let bytes = write.bytes() + changes.outbox.bytes_in_flight();
            let (shared, mut commit) = (contents.shared.clone(), contents.commit);
            let ack = contents
                .after(|| changes.outbox.write(write, &|| (), || commit = shared.count_commit()));
            contents.commit = commit;
            Ok(Some(SentCommit { ack: ack?, bytes }))
        })?;
        self.end_transaction();
        Ok(sent)
    }

    /// Drops whatever was not committed, and whatever a commit has replaced.
    pub fn end_transaction(&mut self) {
        let Some(changes) = self.changes.take() else { return };
        let Ok(stored) = &self.stored else { return };
        self.length = stored.header.length;
        if stored.header.may_have_strays() {
            // The strays are an earlier writer's, if the first change failed to sweep them.
            let is_own = changes.spare.maps().next().is_some();
            let others = if is_own { 0..0 } else { stored.header.spare.clone() };
            // If this fails, the next writer removes them.
            let _ = changes.outbox.sweep(stored, changes.spare.iter().chain(others));
            let _ = self.after(|| Ok(()));
        }
    }
}

impl FileChanges {
    fn new(FileContents { shared, patience, .. }: &FileContents) -> Box<Self> {
        let ((draft, moved, spare), outbox) =
            (Default::default(), Outbox::new(&shared.volume, &shared.keys, patience));
        Box::new(Self { draft, moved, spare, outbox, failure: None })
    }

    fn with_block<T>(
        &self,
        stored: &StoredDatabase,
        index: u64,
        take: impl FnOnce(&[u8]) -> T,
    ) -> Result<T, Error> {
        match self.draft.get(index) {
            Some(block) => Ok(take(block)),
            None if self.moved.contains(index) => {
                stored.with_block(stored.place_of(index)?.other(), take)
            }
            None => in_own_place(stored, index, take),
        }
    }

    fn stage_bytes(
        &mut self,
        stored: &StoredDatabase,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), Error> {
        for piece in pieces(offset, bytes.len()) {
            let part = &bytes[piece.in_buffer];
            let mut amended;
            let block = if part.len() == BLOCK {
                part
            } else {
                amended = self.with_block(stored, piece.index, PlainBlock::copy_of)?;
                amended[piece.in_block].copy_from_slice(part);
                &amended
            };
            // SQLite writes all of a large row's pages, though most have not changed. So does a rollback.
            if in_own_place(stored, piece.index, |there| there == block)? {
                self.draft.remove(piece.index);
                self.moved.remove(piece.index);
            } else {
                self.draft.insert(piece.index, PlainBlock::unless_zero(block));
            }
        }
        Ok(())
    }

    /// The write that stores these blocks of a file of `length` bytes, and leaves the committed file as it is.
    fn ahead(
        &mut self,
        stored: &StoredDatabase,
        piece: BlockMap,
        length: u64,
        is_deletion: bool,
    ) -> Result<StoredWrite, Error> {
        // A file that is being cut still has blocks past its length.
        let end = piece.last_key_value().map_or(0, |(last, _)| last + 1).max(blocks_in(length));
        let mut header = Header { blocks: end.max(stored.header.blocks), ..stored.header.next() };
        let mut blocks = PlacedBlocks::new();
        for (index, block) in piece {
            let place = stored.place_of(index)?;
            if !header.has_committed(index) {
                blocks.push((place, block));
                continue;
            }
            self.moved.insert(index);
            let was_empty = self.spare.insert(index);
            header.spare = match header.spare {
                spare if spare.is_empty() => index..index + 1,
                spare => spare.start.min(index)..spare.end.max(index + 1),
            };
            if block.is_some() || !was_empty {
                blocks.push((place.other(), block));
            }
        }
        Ok(StoredWrite { header, blocks, purpose: WritePurpose::of_a_transaction(is_deletion) })
    }

    /// The write that makes the transaction's file the committed one.
    fn committing(
        &mut self,
        stored: &StoredDatabase,
        length: u64,
        is_deletion: bool,
    ) -> Result<StoredWrite, Error> {
        let mut header =
            Header { spare: stored.header.spare.clone(), ..stored.header.settled(length) };
        let mut blocks = PlacedBlocks::new();
        for (index, block) in self.draft.split_off(0) {
            let place = stored.place_of(index)?;
            blocks.push((if self.moved.contains(index) { place.other() } else { place }, block));
        }
        for (number, moved) in self.moved.maps() {
            let mut map = stored.with_block(StoredPlace::Map(number), PlainBlock::copy_of)?;
            map.iter_mut().zip(moved).for_each(|(bits, moved)| *bits ^= moved);
            blocks.push((StoredPlace::Map(number), PlainBlock::unless_zero(&map)));
            header.maps = header.maps.max(number + 1);
        }
        Ok(StoredWrite { header, blocks, purpose: WritePurpose::of_a_transaction(is_deletion) })
    }
}

/// For a writer: a block of the committed file, or one that it has appended and sent ahead.
fn in_own_place<T>(
    stored: &StoredDatabase,
    index: u64,
    take: impl FnOnce(&[u8]) -> T,
) -> Result<T, Error> {
    match index < stored.header.blocks {
        true => stored.with_own(index, take),
        false => Ok(take(&[0; BLOCK])),
    }
}
