//! The blocks of a sealed file, which are AES-256-GCM.
//!
//! Each file has a key of its own, from a salt that no other launch can draw, and a block's nonce
//! is its number. The first block holds a digest: the one that a log starts from, or the one
//! whose state a checkpoint holds.

use super::Keys;
use crate::limits::MAX_TRANSACTION;
use crate::wiped::Wiped;
use tallyguard_layout::block::{self, FRAMING_LEN};
use tallyguard_layout::{Clear, Damage, FileName, Inventory};
use tallyguard_protocol::cipher::{BlockCipher, BlockNumber, TAG_LEN};
use tallyguard_protocol::ids::Digest;

// A record holds one transaction of any size after a few small ones, and its two lists.
const _: () = assert!(MAX_TRANSACTION + (4 << 20) + 2 * Inventory::MAX_LEN <= block::MAX_LEN);

/// A record with an inventory ends with the list of runs, and then that list's length. It is sealed,
/// since it holds users' keys.
pub(super) type RunsLength = u32;

pub(super) struct Cipher {
    key: BlockCipher,
    pub blocks: u64,
}

impl Cipher {
    /// The key binds the name and the preamble, so neither can be changed.
    pub fn new(keys: &Keys, file: FileName, preamble: &[u8]) -> Self {
        let context = [preamble, file.to_string().as_bytes()].concat();
        let key = keys.files.derive("tallyguard volume file key", &context);
        Self { key: BlockCipher::new(&key, &[]), blocks: 0 }
    }

    /// That of a new file, and the file's header.
    pub fn create(keys: &Keys, file: FileName, digest: Digest) -> (Self, Vec<u8>) {
        let salt = keys.salts.derive("tallyguard volume file salt", file.to_string().as_bytes());
        let mut header = block::preamble(&block::salt_of(keys.volume, *salt.expose()));
        let mut cipher = Self::new(keys, file, &header);
        header.extend(cipher.seal(&digest.0, Block::with_capacity(0)));
        (cipher, header)
    }

    /// The next block, whole. Its tag covers `clear` too.
    pub fn seal(&mut self, clear: &[u8], mut block: Block) -> Vec<u8> {
        let (mut bytes, number) = (std::mem::take(block.buffer()), self.next_number());
        let tag = self.key.seal_beside(clear, number, &mut bytes[block.start..]);
        if FRAMING_LEN + clear.len() == block.start {
            bytes[FRAMING_LEN..block.start].copy_from_slice(clear);
        } else {
            bytes = [&[0; FRAMING_LEN], clear, &bytes[block.start..]].concat();
        }
        let framing = block::framing(bytes.len() - FRAMING_LEN);
        bytes[..FRAMING_LEN].copy_from_slice(&framing);
        bytes.extend_from_slice(tag.as_ref());
        bytes
    }

    /// Decrypts the next block in place. It is whole, and has `clear_len` clear bytes after its framing.
    pub fn open<'a>(&mut self, block: &'a mut [u8], clear_len: usize) -> Result<&'a [u8], Damage> {
        let parts = block[FRAMING_LEN..].split_at_mut_checked(clear_len);
        let ((clear, sealed), number) = (parts.ok_or(Damage::Unsealed)?, self.next_number());
        self.key.open_beside(clear, number, sealed).ok_or(Damage::Unsealed)
    }

    pub fn into_key(self) -> BlockCipher {
        self.key
    }

    fn next_number(&mut self) -> BlockNumber {
        self.blocks += 1;
        BlockNumber(self.blocks - 1, 0)
    }
}

/// A block's plaintext, with room to be sealed in place.
pub(crate) struct Block {
    bytes: Wiped,
    start: usize,
}

impl Block {
    /// One with no clear part.
    pub fn with_capacity(capacity: usize) -> Self {
        Self::starting_at(FRAMING_LEN, capacity)
    }

    pub fn for_record(entries: usize) -> Self {
        Self::starting_at(FRAMING_LEN + Clear::FIXED_LEN, entries + size_of::<RunsLength>())
    }

    fn starting_at(start: usize, capacity: usize) -> Self {
        let mut bytes = Vec::with_capacity(start + capacity + TAG_LEN);
        bytes.resize(start, 0);
        Self { bytes: Wiped(bytes), start }
    }

    /// For appending only.
    pub fn buffer(&mut self) -> &mut Vec<u8> {
        &mut self.bytes
    }

    /// Ends a record's entries with the list of runs.
    pub(super) fn add_runs(&mut self, runs: &[u8]) {
        let bytes = self.bytes.with_room(runs.len() + size_of::<RunsLength>() + TAG_LEN);
        bytes.extend_from_slice(runs);
        bytes.extend((runs.len() as RunsLength).to_le_bytes());
    }

    pub fn plaintext(&self) -> &[u8] {
        &self.bytes[self.start..]
    }
}
