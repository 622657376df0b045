//! Seals new files, and knows what an inventory must say of each.

use super::Keys;
use super::file::{Block, Cipher};
use crate::disk::{DiskOp, Ends};
use tallyguard_layout::{Clear, FileName, Listed, LogChain};
use tallyguard_protocol::ids::{Digest, Hash};

/// Of a file that is listed by its hash once it is whole: any but a log.
pub(crate) struct Writer {
    file: FileName,
    cipher: Cipher,
    /// Sealed, and not yet handed to the disk.
    sealed: Vec<u8>,
    flushed: u64,
    hasher: blake3::Hasher,
    ends: Ends,
}

impl Writer {
    pub fn create(keys: &Keys, file: FileName, digest: Digest) -> Self {
        let ((cipher, sealed), mut hasher) =
            (Cipher::create(keys, file, digest), blake3::Hasher::new());
        hasher.update(&sealed);
        Self { file, cipher, sealed, flushed: 0, hasher, ends: Ends::Nothing }
    }

    pub fn seal(&mut self, block: Block) {
        let bytes = self.cipher.seal(&[], block);
        self.hasher.update(&bytes);
        if self.sealed.is_empty() {
            self.sealed = bytes;
        } else {
            self.sealed.extend_from_slice(&bytes);
        }
    }

    /// Says that the last block has been sealed. The next append then ends the file.
    pub fn finish(&mut self) -> Listed {
        let hash = Hash(self.hasher.finalize().into());
        self.ends = Ends::File(hash);
        Listed { file: self.file, length: self.hasher.count(), hash }
    }

    /// The append of all that was sealed since the last one.
    pub fn flush(&mut self) -> DiskOp {
        let (offset, bytes) = (self.flushed, std::mem::take(&mut self.sealed));
        self.flushed += bytes.len() as u64;
        DiskOp::Append { file: self.file, offset, bytes, ends: self.ends }
    }

    pub fn unflushed_bytes(&self) -> usize {
        self.sealed.len()
    }

    pub fn flushed_bytes(&self) -> usize {
        self.flushed as usize
    }
}

/// Of a log. Each record is one append.
pub(crate) struct RecordWriter {
    file: FileName,
    cipher: Cipher,
    chain: LogChain,
    /// Until it goes with the first record.
    header: Vec<u8>,
    length: u64,
}

impl RecordWriter {
    pub fn create(keys: &Keys, file: FileName, start: Digest) -> Self {
        let (cipher, header) = Cipher::create(keys, file, start);
        Self { file, cipher, chain: LogChain::new(keys.volume, file), header, length: 0 }
    }

    /// All of a log that gets no record.
    pub fn into_header(self) -> Vec<u8> {
        self.header
    }

    /// Seals the record that follows `tip`, and moves that on to the record's digest. The list of
    /// `runs` goes only with an inventory.
    pub fn append(
        &mut self,
        tip: &mut Digest,
        clear: &Clear,
        mut entries: Block,
        runs: &[u8],
    ) -> DiskOp {
        let (fixed, inventory) = clear.encode();
        let mut bytes = if inventory.is_empty() {
            self.cipher.seal(&fixed, entries)
        } else {
            entries.add_runs(runs);
            self.cipher.seal(&[&fixed[..], &inventory].concat(), entries)
        };
        if !self.header.is_empty() {
            bytes.splice(..0, std::mem::take(&mut self.header));
        }
        let offset = self.length;
        self.length += bytes.len() as u64;
        *tip = self.chain.extend(*tip, clear.counter, &bytes);
        DiskOp::Append { file: self.file, offset, bytes, ends: Ends::State(*tip) }
    }

    pub fn flushed_bytes(&self) -> usize {
        self.length as usize
    }

    /// `tip` is the digest of its last record.
    pub fn listed(&self, tip: Digest) -> Listed {
        Listed { file: self.file, length: self.length, hash: Hash(tip.0) }
    }
}
