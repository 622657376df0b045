//! How a database lies in the volume's keys. Numbers are big-endian, so that blocks sort in order.
//!
//! ```text
//! "sqlite/" name 0              version: u8 = 1, length: u64, blocks: u64, writes: u64
//!                               or version 2, the same, and one or more of filled: u32
//! "sqlite/" name 0 index: u32   that block of the file, unless it is all zeros
//! ```
//!
//! A block has 4,096 bytes. Those past the length were sent ahead by a transaction that has not
//! committed, and so were those listed as filled, where the committed file has zeros. Its rollback
//! removes them, and after a crash the next launch does. So version 2 lasts only until then.

use super::block::{BLOCK, PlainBlock, blocks_in};
use tallyguard_sdk::{Error, Transaction, View};

const PREFIX: &[u8] = b"sqlite/";
const VERSION: u8 = 1;
const VERSION_WITH_FILLED: u8 = 2;

/// What the volume records about a database beside its blocks.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Header {
    /// Of the committed file. Zero if the database does not exist.
    pub length: u64,
    /// No block from this index on is stored. Those past the length belong to no commit.
    pub blocks: u64,
    /// How many writes the volume has taken for this database.
    pub writes: u64,
    /// The blocks before the length that belong to no commit, in order. The file has zeros there.
    pub filled: Vec<u64>,
}

impl Header {
    /// Whether what is stored at this index is part of the committed file.
    pub fn has_committed(&self, index: u64) -> bool {
        index < blocks_in(self.length) && self.filled.binary_search(&index).is_err()
    }

    /// Where blocks may be stored that belong to no commit.
    pub fn uncommitted(&self) -> impl Iterator<Item = u64> {
        self.filled.iter().copied().chain(blocks_in(self.length)..self.blocks)
    }

    /// That of the next write, if it leaves a file of this length and no other block.
    pub fn settled(&self, length: u64) -> Self {
        Self { length, blocks: blocks_in(length), writes: self.writes + 1, filled: Vec::new() }
    }

    fn decode(value: &[u8]) -> Option<Self> {
        let (version, rest) = value.split_first()?;
        let (numbers, filled) = rest.split_at_checked(3 * size_of::<u64>())?;
        let ([length, blocks, writes], (filled, [])) = (numbers.as_chunks().0, filled.as_chunks())
        else {
            return None;
        };
        let [length, blocks, writes] = [*length, *blocks, *writes].map(u64::from_be_bytes);
        let filled = filled.iter().map(|index| u32::from_be_bytes(*index).into()).collect();
        Some(Self { length, blocks, writes, filled }).filter(|it| it.version() == *version)
    }

    fn encode(&self) -> Vec<u8> {
        let numbers =
            [self.length, self.blocks, self.writes].into_iter().flat_map(u64::to_be_bytes);
        let filled = self.filled.iter().copied().flat_map(index_bytes);
        [self.version()].into_iter().chain(numbers).chain(filled).collect()
    }

    fn version(&self) -> u8 {
        if self.filled.is_empty() { VERSION } else { VERSION_WITH_FILLED }
    }
}

fn index_bytes(index: u64) -> [u8; 4] {
    u32::try_from(index).expect("a database's length is limited").to_be_bytes()
}

/// The keys of one database.
pub struct DatabaseKeys {
    /// The header's key, and then room for a block's index.
    key: Vec<u8>,
}

impl DatabaseKeys {
    pub fn new(name: &[u8]) -> Self {
        Self { key: [PREFIX, name, &[0], &0_u32.to_be_bytes()].concat() }
    }

    fn of_header(&self) -> &[u8] {
        &self.key[..self.key.len() - size_of::<u32>()]
    }

    fn of_block(&mut self, index: u64) -> &[u8] {
        *self.key.last_chunk_mut().expect("the key ends with an index") = index_bytes(index);
        &self.key
    }

    pub fn header(&self, view: &View<'_>) -> Result<Header, Error> {
        match view.get(self.of_header()) {
            None => Ok(Header::default()),
            Some(value) => Header::decode(value).ok_or_else(unreadable),
        }
    }

    pub fn block<'v>(&mut self, view: &'v View<'_>, index: u64) -> Result<&'v [u8], Error> {
        let block = view.get(self.of_block(index)).unwrap_or(&[0; BLOCK]);
        if block.len() == BLOCK { Ok(block) } else { Err(unreadable()) }
    }

    pub fn set_header(&self, tx: &mut Transaction<'_>, header: &Header) -> Result<(), Error> {
        tx.put(self.of_header(), header.encode())
    }

    /// `None` stands for a block of zeros.
    pub fn set_block(
        &mut self,
        tx: &mut Transaction<'_>,
        index: u64,
        block: Option<PlainBlock>,
    ) -> Result<(), Error> {
        match block {
            Some(block) => tx.put_owned(self.of_block(index), block.into_bytes()),
            None => tx.delete(self.of_block(index)),
        }
    }

    pub fn delete_uncommitted(
        &mut self,
        tx: &mut Transaction<'_>,
        old: Header,
    ) -> Result<(), Error> {
        old.uncommitted().try_for_each(|index| self.set_block(tx, index, None))?;
        self.set_header(tx, &old.settled(old.length))
    }

    pub fn delete_all(&self, tx: &mut Transaction<'_>) -> Result<(), Error> {
        let keys: Vec<_> = tx.scan(self.of_header()).map(|(key, _)| key.to_vec()).collect();
        keys.into_iter().try_for_each(|key| tx.delete(key))
    }
}

/// The databases that hold blocks of no commit.
pub fn with_uncommitted_blocks(view: &View<'_>) -> Vec<(DatabaseKeys, Header)> {
    let names = view.scan(PREFIX).filter_map(|(key, _)| key[PREFIX.len()..].strip_suffix(&[0]));
    let databases = names.filter(|name| !name.contains(&0)).map(DatabaseKeys::new);
    let headers = databases.filter_map(|keys| keys.header(view).ok().map(|header| (keys, header)));
    headers.filter(|(_, header)| header.uncommitted().next().is_some()).collect()
}

fn unreadable() -> Error {
    let why =
        "the volume's keys under \"sqlite/\" were written by a newer release, or not by SQLite";
    Error::BadRequest(why.into())
}
