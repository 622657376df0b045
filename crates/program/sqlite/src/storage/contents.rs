//! The bytes of a sealed database, as one transaction sees them.
//!
//! Writes are buffered, and a commit makes them one write to the volume. So the volume only ever
//! shows committed states, whatever SQLite's journal and sync settings are.
//!
//! A large transaction sends the blocks that it appends ahead of its commit, so that they are sealed
//! and synced while SQLite works. They lie past the committed length, where no reader looks, until
//! the commit moves that length. The volume keeps its writes in order, so the commit's ack covers them.
//! One that would be too large also sends ahead the blocks that replace zeros, such as freed pages. The
//! header lists those, and readers take them for zeros until the commit.

use super::block::{BLOCK, PlainBlock, blocks_in, is_zero, pieces};
use super::draft::{BlockMap, UncommittedBlocks, bytes_of};
use super::shared::{Ack, SharedDatabase, Snapshot};
use super::stamp::{self, WriterStamp};
use super::stored::Header;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use tallyguard_sdk::Error;
use tallyguard_sdk::limits::{MAX_BACKLOG, MAX_LIVE, MAX_TRANSACTION};

/// This leaves room in the volume's transaction for the blocks' keys.
const MAX_DRAFT: usize = MAX_TRANSACTION / 16 * 15;
/// How far a file grows before its new blocks are sent ahead.
const SEND_AHEAD_BYTES: u64 = 2 << 20;
/// A transaction waits for the disk and the mesh once it has this many such writes in flight.
const MAX_SENT_AHEAD: usize = 4;
/// It also waits before a write that takes those past this, so that it cannot fill the backlog.
const MAX_BYTES_IN_FLIGHT: usize = MAX_BACKLOG / 4;

/// A write that the volume has taken.
pub struct SentCommit {
    pub ack: Ack,
    pub bytes: usize,
}

pub struct FileContents {
    pub snapshot: Snapshot,
    /// As the volume had it at the snapshot. Only the holder of the write lock changes it.
    header: Header,
    draft: UncommittedBlocks,
    /// How many of the draft's bytes lie before the committed length.
    overwritten: usize,
    length: u64,
    /// Whether the stored blocks that belong to no commit are this transaction's.
    is_writing: bool,
    /// The writes in flight, with the size of each.
    sent_ahead: VecDeque<(Ack, usize)>,
    /// Why one of this transaction's changes failed. It can then only be rolled back.
    failure: Option<Error>,
}

impl FileContents {
    pub fn newest(shared: &Arc<SharedDatabase>) -> Result<Self, Error> {
        let (snapshot, header) = shared.snapshot()?;
        Ok(Self {
            snapshot,
            length: header.length,
            header,
            draft: UncommittedBlocks::default(),
            overwritten: 0,
            is_writing: false,
            sent_ahead: VecDeque::new(),
            failure: None,
        })
    }

    pub fn length(&self) -> u64 {
        self.length
    }

    fn committed_blocks(&self) -> u64 {
        blocks_in(self.header.length)
    }

    /// Bytes past the end read as zeros.
    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), Error> {
        for piece in pieces(offset, buffer.len()) {
            let copy =
                |block: &[u8]| buffer[piece.in_buffer].copy_from_slice(&block[piece.in_block]);
            match self.draft.get(piece.index) {
                Some(block) => copy(block),
                None => self.with_stored(piece.index, copy)?,
            }
        }
        Ok(())
    }

    fn with_stored<T>(&self, index: u64, take: impl FnOnce(&[u8]) -> T) -> Result<T, Error> {
        if !(self.is_writing && index < self.header.blocks || self.header.has_committed(index)) {
            return Ok(take(&[0; BLOCK]));
        }
        self.snapshot.with_block(index, take)
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        let length = self.length().max(offset + bytes.len() as u64);
        self.change(length, |contents| {
            contents.stage_bytes(offset, bytes)?;
            contents.send_ahead_if_due()
        })
    }

    /// What is cut off becomes zeros, and so leaves the volume.
    pub fn resize(&mut self, length: u64) -> Result<(), Error> {
        let mut cut = pieces(length, self.length().saturating_sub(length) as usize);
        self.change(length, |contents| {
            cut.try_for_each(|piece| {
                let offset = length + piece.in_buffer.start as u64;
                contents.stage_bytes(offset, &[0; BLOCK][piece.in_block])
            })
        })
    }

    fn change(
        &mut self,
        length: u64,
        body: impl FnOnce(&mut Self) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.failure.clone().map_or(Ok(()), Err)?;
        let is_first = !std::mem::replace(&mut self.is_writing, true);
        let outcome = check("database", length as usize, MAX_LIVE).and_then(|()| {
            if is_first {
                // Since the snapshot, another writer may have sent blocks ahead and given up.
                self.header = self.snapshot.catch_up()?;
                self.remove_uncommitted()?;
            }
            self.length = length;
            body(self)
        });
        outcome.inspect_err(|error| self.failure = Some(error.clone()))
    }

    fn stage_bytes(&mut self, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        for piece in pieces(offset, bytes.len()) {
            let part = &bytes[piece.in_buffer];
            let mut amended;
            let block = if part.len() == BLOCK {
                part
            } else {
                amended = PlainBlock::zeroed();
                self.read(piece.index * BLOCK as u64, &mut amended)?;
                amended[piece.in_block].copy_from_slice(part);
                &amended
            };
            let before = self.draft.bytes();
            // SQLite writes all of a large row's pages, though most have not changed.
            if self.with_stored(piece.index, |stored| stored == block)? {
                self.draft.remove(piece.index);
            } else {
                self.draft.insert(piece.index, PlainBlock::unless_zero(block));
            }
            if piece.index < self.committed_blocks() {
                self.overwritten = self.overwritten + self.draft.bytes() - before;
            }
        }
        Ok(())
    }

    fn send_ahead_if_due(&mut self) -> Result<(), Error> {
        // A block that is changed again waits for the commit, or an index that SQLite keeps
        // spilling would be sealed over and over.
        if self.length >= self.header.blocks * BLOCK as u64 + SEND_AHEAD_BYTES {
            self.send_appended(self.header.blocks)?;
        }
        if self.overwritten > MAX_DRAFT {
            self.send_in_place_of_zeros()?;
        }
        check("transaction", self.overwritten, MAX_DRAFT)
    }

    /// Sends ahead the last of the appended blocks, until they cannot make the commit too large.
    fn trim_draft(&mut self) -> Result<(), Error> {
        while self.draft.bytes() > MAX_BYTES_IN_FLIGHT.max(self.overwritten) {
            let first =
                self.draft.indexes().nth_back(MAX_BYTES_IN_FLIGHT / MAX_SENT_AHEAD / BLOCK - 1);
            self.send_appended(first.unwrap_or(0).max(self.committed_blocks()))?;
        }
        Ok(())
    }

    fn send_appended(&mut self, first: u64) -> Result<(), Error> {
        let blocks = self.draft.split_off(first);
        self.send_ahead(blocks, self.header.filled.clone())
    }

    fn send_in_place_of_zeros(&mut self) -> Result<(), Error> {
        let mut filled = BTreeSet::from_iter(self.header.filled.iter().copied());
        for index in self.draft.indexes().take_while(|index| *index < self.committed_blocks()) {
            filled.extend(self.with_stored(index, is_zero)?.then_some(index));
        }
        let filled = Vec::from_iter(filled);
        let blocks = self.draft.take(&filled);
        self.overwritten -= bytes_of(blocks.values());
        self.send_ahead(blocks, filled)
    }

    fn send_ahead(&mut self, blocks: BlockMap, filled: Vec<u64>) -> Result<(), Error> {
        let bytes = bytes_of(blocks.values());
        self.wait_for_room(MAX_SENT_AHEAD - 1, bytes)?;
        let end = blocks_in(self.length).max(self.header.blocks);
        let header = Header { blocks: end, filled, ..self.header.settled(self.header.length) };
        let ack = self.send(header, blocks, false, false)?;
        self.sent_ahead.push_back((ack, bytes));
        Ok(())
    }

    /// Waits until no more than `most` writes are in flight, and `bytes` more fit beside them.
    fn wait_for_room(&mut self, most: usize, bytes: usize) -> Result<(), Error> {
        while (self.sent_ahead.len() > most || self.bytes_in_flight() + bytes > MAX_BYTES_IN_FLIGHT)
            && let Some((oldest, _)) = self.sent_ahead.pop_front()
        {
            // This write is no commit, so nothing that a caller can see is in doubt.
            oldest.wait().map_err(|error| match error {
                Error::InDoubt(cause) => *cause,
                other => other,
            })?;
        }
        Ok(())
    }

    fn bytes_in_flight(&self) -> usize {
        self.sent_ahead.iter().map(|(_, bytes)| bytes).sum()
    }

    fn has_changes(&self) -> bool {
        !self.draft.is_empty() || self.length != self.header.length
    }

    fn write_stamp(&mut self, stamp: WriterStamp) -> Result<(), Error> {
        self.change(self.length, |contents| match contents.length {
            0 => Ok(()),
            _ => contents.stage_bytes(stamp::OFFSET as u64, &stamp.to_bytes()),
        })
    }

    /// Hands the transaction to the volume, if it has changed anything.
    pub fn commit(
        &mut self,
        stamp: WriterStamp,
        is_deletion: bool,
    ) -> Result<Option<SentCommit>, Error> {
        self.failure.clone().map_or(Ok(()), Err)?;
        if !self.has_changes() {
            return Ok(None);
        }
        self.write_stamp(stamp)?;
        self.change(self.length, |contents| {
            contents.trim_draft()?;
            contents.wait_for_room(MAX_SENT_AHEAD, contents.draft.bytes())
        })?;
        let bytes = self.draft.bytes() + self.bytes_in_flight();
        let blocks = self.draft.split_off(0);
        self.overwritten = 0;
        let ack = self.send(self.header.settled(self.length), blocks, true, is_deletion)?;
        Ok(Some(SentCommit { ack, bytes }))
    }

    /// Drops whatever was not committed.
    pub fn end_transaction(&mut self) {
        if std::mem::take(&mut self.is_writing) {
            // If this fails, the next writer removes them.
            let _ = self.remove_uncommitted();
            (self.draft, self.overwritten) = Default::default();
            self.length = self.header.length;
            self.sent_ahead.clear();
            self.failure = None;
        }
    }

    fn remove_uncommitted(&mut self) -> Result<(), Error> {
        let zeros: BlockMap = self.header.uncommitted().map(|index| (index, None)).collect();
        if zeros.is_empty() {
            return Ok(());
        }
        self.send(self.header.settled(self.header.length), zeros, false, true).map(drop)
    }

    fn send(
        &mut self,
        header: Header,
        blocks: BlockMap,
        commits: bool,
        is_deletion: bool,
    ) -> Result<Ack, Error> {
        let ack = self.snapshot.write(&header, blocks, commits, is_deletion)?;
        self.header = header;
        Ok(ack)
    }
}

fn check(what: &'static str, found: usize, limit: usize) -> Result<(), Error> {
    if found > limit { Err(Error::TooLarge { what, found, limit }) } else { Ok(()) }
}
