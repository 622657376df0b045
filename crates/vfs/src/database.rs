//! One connection's handle on a sealed database.
//!
//! Writes are buffered. A commit makes them one write to the volume, and giving up the write lock
//! drops what is left. So the volume only ever holds committed states, whatever SQLite's journal
//! and sync settings are.

use crate::block::{BLOCK, Block, blocks_in, is_zero, pieces};
use crate::deferred::{Commit, Commits};
use crate::failure::{Failure, code};
use crate::locks::{Level, Locks};
use crate::namespace::{Namespace, lock};
use crate::policy::ATTACH_REFUSED;
use crate::stored::{Header, Keys};
use foldhash::HashMap;
use std::sync::{Arc, Mutex};
use tallyguard_sdk::limits::{MAX_LIVE, MAX_TRANSACTION};
use tallyguard_sdk::{Error, Volume};

pub struct Database {
    namespace: Arc<Namespace>,
    keys: Keys,
    locks: Arc<Mutex<Locks>>,
    level: Level,
    /// As of the shared lock, or this connection's last commit.
    committed: Header,
    draft: Draft,
    /// Set once this is known to be a connection's main database. Any other is never read.
    pub is_main: bool,
    /// Where commits go unawaited, if the connection's caller waits for the mesh itself.
    deferred: Option<Arc<Commits>>,
    /// A commit that is in doubt. A caller that took it for a rollback would do its work twice.
    doubt: Option<Error>,
}

/// The open transaction's changes.
#[derive(Default)]
struct Draft {
    /// The blocks that differ from the volume's. `None` is a block of zeros.
    blocks: HashMap<u64, Option<Block>>,
    /// The sum of those that are not zeros.
    bytes: usize,
    length: u64,
}

impl Draft {
    fn set(&mut self, index: u64, block: Option<Option<Block>>) {
        let size = |block: &Option<Option<Block>>| block.iter().flatten().count() * BLOCK;
        self.bytes += size(&block);
        self.bytes -= size(&match block {
            Some(block) => self.blocks.insert(index, block),
            None => self.blocks.remove(&index),
        });
    }
}

impl Database {
    pub fn open(namespace: Arc<Namespace>, name: &[u8], create: bool) -> Result<Self, Failure> {
        let locks = namespace.locks_of(name);
        if !create && !namespace.exists(name)? {
            return Err(Failure::refusal(code::CANTOPEN, "the volume has no such database"));
        }
        let mut database = Self {
            namespace,
            keys: Keys::new(name),
            locks,
            level: Level::None,
            committed: Header::default(),
            draft: Draft::default(),
            is_main: false,
            deferred: Commits::of_opening(),
            doubt: None,
        };
        // SQLite reads the page size before it takes a lock, and checks it again afterwards.
        database.load_header().map_err(Failure::reading)?;
        Ok(database)
    }

    fn volume(&self) -> &Volume {
        &self.namespace.volume
    }

    fn load_header(&mut self) -> Result<(), Error> {
        self.committed = self.volume().read_unconfirmed(|view| self.keys.header(view))??;
        self.drop_draft();
        Ok(())
    }

    fn drop_draft(&mut self) {
        self.draft = Draft { length: self.committed.length, ..Draft::default() };
    }

    pub fn is_deferred(&self) -> bool {
        self.deferred.is_some()
    }

    pub fn is_locked(&self) -> bool {
        self.level > Level::None
    }

    pub fn has_writer(&self) -> bool {
        lock(&self.locks).has_writer()
    }

    /// Waits until the mesh has confirmed this instance, and acked all that it holds.
    pub fn confirm(&self) -> Result<(), Error> {
        match &self.doubt {
            Some(doubt) => Err(doubt.clone()),
            None if self.is_deferred() => Ok(()),
            None => self.volume().read(|_| ()).wait(),
        }
    }

    pub fn lock(&mut self, wanted: Level) -> Result<(), Failure> {
        if !self.is_main {
            return Err(Failure::refusal(code::AUTH, ATTACH_REFUSED));
        }
        let starts_transaction = !self.is_locked();
        lock(&self.locks).raise(&mut self.level, wanted);
        // The lock comes first, so that no commit slips in between the confirmation and the reads.
        if starts_transaction
            && self.is_locked()
            && let Err(error) = self.load_header().and_then(|()| self.confirm())
        {
            self.unlock(Level::None);
            return Err(Failure::new(code::IOERR_RDLOCK, error));
        }
        if self.level >= wanted { Ok(()) } else { Err(Failure(code::BUSY)) }
    }

    pub fn unlock(&mut self, wanted: Level) {
        self.drop_draft();
        lock(&self.locks).lower(&mut self.level, wanted);
    }

    pub fn length(&self) -> u64 {
        self.draft.length
    }

    /// Bytes past the end read as zeros.
    pub fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<(), Failure> {
        for piece in pieces(offset, buffer.len()) {
            let part = &mut buffer[piece.in_buffer];
            match self.draft.blocks.get(&piece.index) {
                Some(Some(block)) => part.copy_from_slice(&block[piece.in_block]),
                Some(None) => part.fill(0),
                None => self.with_committed(piece.index, |block| {
                    part.copy_from_slice(&block[piece.in_block]);
                })?,
            }
        }
        Ok(())
    }

    fn with_committed<T>(
        &mut self,
        index: u64,
        take: impl FnOnce(&[u8]) -> T,
    ) -> Result<T, Failure> {
        if index >= blocks_in(self.committed.length) {
            return Ok(take(&[0; BLOCK]));
        }
        let Self { namespace, keys, .. } = self;
        let taken = namespace.volume.read_unconfirmed(|view| keys.block(view, index).map(take));
        taken.flatten().map_err(Failure::reading)
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<(), Failure> {
        let length = self.draft.length.max(offset + bytes.len() as u64);
        check("database", length as usize, MAX_LIVE)?;
        for piece in pieces(offset, bytes.len()) {
            let part = &bytes[piece.in_buffer];
            let block = if part.len() == BLOCK {
                Block::copy_of(part)
            } else {
                let mut block = Block::zeroed();
                self.read(piece.index * BLOCK as u64, &mut block)?;
                block[piece.in_block].copy_from_slice(part);
                block
            };
            self.stage(piece.index, block)?;
        }
        self.draft.length = length;
        check("transaction", self.draft.bytes, MAX_TRANSACTION)
    }

    fn stage(&mut self, index: u64, block: Block) -> Result<(), Failure> {
        let differs = self.with_committed(index, |committed| *committed != *block)?;
        self.draft.set(index, differs.then(|| Some(block).filter(|block| !is_zero(block))));
        Ok(())
    }

    /// What is cut off becomes zeros, and so leaves the volume.
    pub fn resize(&mut self, length: u64) -> Result<(), Failure> {
        check("database", length as usize, MAX_LIVE)?;
        let cut = self.draft.length.saturating_sub(length) as usize;
        for piece in pieces(length, cut) {
            let mut block = Block::zeroed();
            self.read(piece.index * BLOCK as u64, &mut block[..piece.in_block.start])?;
            self.stage(piece.index, block)?;
        }
        self.draft.length = length;
        Ok(())
    }

    pub fn commit(&mut self) -> Result<(), Failure> {
        if self.draft.blocks.is_empty() && self.draft.length == self.committed.length {
            return Ok(());
        }
        if let Some(Some(first)) = self.draft.blocks.get_mut(&0) {
            leave_wal_mode(first);
        }
        let Draft { blocks, bytes, length } = std::mem::take(&mut self.draft);
        let header = Header { length, commits: self.committed.commits + 1 };
        let mut blocks: Vec<_> = blocks.into_iter().collect();
        blocks.sort_unstable_by_key(|(index, _)| *index);
        let Self { namespace, keys, .. } = self;
        let ack = namespace.volume.transact(|tx| {
            keys.set_header(tx, header)?;
            let set =
                |(index, block): (u64, Option<Block>)| keys.set_block(tx, index, block.as_deref());
            blocks.into_iter().try_for_each(set)
        });
        let was_taken = self.load_header().is_ok() && self.committed == header;
        match &self.deferred {
            Some(commits) if was_taken => commits.push(Commit { ack, bytes }),
            _ => drop(ack.wait().map_err(|error| self.fail_commit(error))?),
        }
        Ok(())
    }

    fn fail_commit(&mut self, error: Error) -> Failure {
        self.doubt = error.in_doubt().then(|| error.clone());
        Failure::writing(error)
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        self.unlock(Level::None);
    }
}

fn check(what: &'static str, found: usize, limit: usize) -> Result<(), Failure> {
    if found > limit {
        Err(Failure::writing(Error::TooLarge { what, found, limit }))
    } else {
        Ok(())
    }
}

/// A backup from a database in WAL mode brings that mode along, and SQLite could not open it here.
/// The offsets are those of SQLite's file header.
fn leave_wal_mode(header: &mut [u8]) {
    if header[18..20] == [2, 2] {
        header[18..20].fill(1);
        // A new change counter makes this connection drop its cached copy of the header.
        let counter = u32::from_be_bytes([24, 25, 26, 27].map(|at| header[at])).wrapping_add(1);
        for at in [24, 92] {
            header[at..at + 4].copy_from_slice(&counter.to_be_bytes());
        }
    }
}
