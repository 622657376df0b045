//! Writes that are in memory and not yet sealed. They become one record.
//!
//! No head ever names a state inside a record. So a large value that a later write of the same batch
//! replaces is never logged, and a hot key costs one value for each sync.

use crate::format::chain::Trailer;
use crate::format::entry::KeyChange;
use crate::format::file::Block;
use crate::store::{Store, StorePage};
use crate::transaction::Changes;
use crate::wiped::Wiped;
use std::collections::BTreeMap;
use tallyguard_protocol::record::WINDOW;

/// A batch takes no more writes once it has this many bytes, or this many writes.
const BATCH_BYTES: usize = 1 << 20;
const BATCH_WRITES: u64 = WINDOW / 4;
/// A smaller value costs less to log than to keep track of.
const LARGE_VALUE: usize = 512;

pub(super) struct Batch {
    pub first: u64,
    pub last: u64,
    /// The state before `first`, if a checkpoint and a new log are to start there.
    pub snapshot: Option<Vec<StorePage>>,
    block: Block,
    /// The keys whose last write is of a large value. They will follow the entries in `block`.
    large: BTreeMap<Vec<u8>, Wiped>,
    large_bytes: usize,
}

impl Batch {
    pub fn new(first: u64, snapshot: Option<Vec<StorePage>>, first_length: usize) -> Self {
        let block = Block::with_capacity(first_length + Trailer::USUAL_LEN);
        Self { first, last: first, snapshot, block, large: BTreeMap::new(), large_bytes: 0 }
    }

    /// What its entries take in a record.
    pub fn bytes(&self) -> usize {
        self.block.plaintext().len() + self.large_bytes
    }

    pub fn is_open(&self) -> bool {
        self.bytes() < BATCH_BYTES && self.last - self.first + 1 < BATCH_WRITES
    }

    /// Takes write `counter`, whose entries have `length` bytes, and applies it to `store`.
    pub fn add(&mut self, counter: u64, changes: Changes, length: usize, store: &mut Store) {
        self.last = counter;
        for (key, value) in changes.into_owned() {
            let entry = KeyChange { key: &key, value: value.as_ref().map(|it| &it[..]) };
            store.apply(entry);
            if let Some(replaced) = self.large.remove(&key) {
                self.large_bytes -= KeyChange { key: &key, value: Some(&replaced) }.encoded_len();
            }
            // Nothing can follow a write that fills the batch, so its values are freed at once.
            if length < BATCH_BYTES && entry.value.is_some_and(|it| it.len() >= LARGE_VALUE) {
                self.large_bytes += entry.encoded_len();
                self.large.extend(value.map(|value| (key, value)));
            } else {
                entry.append_to(self.block.buffer());
            }
        }
    }

    /// Its entries, with room for a trailer.
    pub fn into_block(mut self) -> Block {
        self.block.reserve(self.large_bytes + Trailer::USUAL_LEN);
        for (key, value) in self.large {
            KeyChange { key: &key, value: Some(&value) }.append_to(self.block.buffer());
        }
        self.block
    }
}
