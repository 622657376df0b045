//! How a database lies in the volume's keys. Numbers are big-endian, so that blocks sort in order.
//!
//! ```text
//! "sqlite/" name 0              version: u8 = 1, length: u64, blocks: u64, writes: u64
//! "sqlite/" name 0 index: u32   that block of the file, unless it is all zeros
//! ```
//!
//! A block has 4,096 bytes. Those past the length were sent ahead by a transaction that has not
//! committed. Its rollback removes them, and after a crash the next launch does.

use super::block::{BLOCK, PlainBlock, blocks_in};
use tallyguard_sdk::{Error, Transaction, View};

const PREFIX: &[u8] = b"sqlite/";
const VERSION: u8 = 1;

/// What the volume records about a database beside its blocks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Header {
    /// Of the committed file. Zero if the database does not exist.
    pub length: u64,
    /// No block from this index on is stored. Those past the length belong to no commit.
    pub blocks: u64,
    /// How many writes the volume has taken for this database.
    pub writes: u64,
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
        let index = u32::try_from(index).expect("a database's length is limited");
        *self.key.last_chunk_mut().expect("the key ends with an index") = index.to_be_bytes();
        &self.key
    }

    pub fn header(&self, view: &View<'_>) -> Result<Header, Error> {
        match view.get(self.of_header()) {
            None => Ok(Header::default()),
            Some([VERSION, numbers @ ..])
                if let ([length, blocks, writes], []) = numbers.as_chunks() =>
            {
                let [length, blocks, writes] = [*length, *blocks, *writes].map(u64::from_be_bytes);
                Ok(Header { length, blocks, writes })
            }
            Some(_) => Err(unreadable()),
        }
    }

    pub fn block<'v>(&mut self, view: &'v View<'_>, index: u64) -> Result<&'v [u8], Error> {
        let block = view.get(self.of_block(index)).unwrap_or(&[0; BLOCK]);
        if block.len() == BLOCK { Ok(block) } else { Err(unreadable()) }
    }

    pub fn set_header(&self, tx: &mut Transaction<'_>, header: Header) -> Result<(), Error> {
        let numbers = [header.length, header.blocks, header.writes].map(u64::to_be_bytes);
        tx.put(self.of_header(), [&[VERSION], numbers.as_flattened()].concat())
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
        let blocks = blocks_in(old.length);
        (blocks..old.blocks).try_for_each(|index| self.set_block(tx, index, None))?;
        self.set_header(tx, Header { blocks, writes: old.writes + 1, ..old })
    }

    pub fn delete_all(&self, tx: &mut Transaction<'_>) -> Result<(), Error> {
        let keys: Vec<_> = tx.scan(self.of_header()).map(|(key, _)| key.to_vec()).collect();
        keys.into_iter().try_for_each(|key| tx.delete(key))
    }
}

/// The databases that hold blocks past their committed length.
pub fn with_uncommitted_blocks(view: &View<'_>) -> Vec<(DatabaseKeys, Header)> {
    let names = view.scan(PREFIX).filter_map(|(key, _)| key[PREFIX.len()..].strip_suffix(&[0]));
    let databases = names.filter(|name| !name.contains(&0)).map(DatabaseKeys::new);
    let headers = databases.filter_map(|keys| keys.header(view).ok().map(|header| (keys, header)));
    headers.filter(|(_, header)| header.blocks > blocks_in(header.length)).collect()
}

fn unreadable() -> Error {
    let why =
        "the volume's keys under \"sqlite/\" were written by a newer release, or not by SQLite";
    Error::BadRequest(why.into())
}
