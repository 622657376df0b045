//! Reads a log with no key, in pieces of any size.

use crate::block::{self, FRAMING_LEN, HEADER_LEN, VERSION};
use crate::{Clear, Damage, FileName, Inventory, Listed, LogChain, Needs, counter_of, labelled};
use std::sync::Arc;
use tallyguard_protocol::cipher::TAG_LEN;
use tallyguard_protocol::ids::{Digest, Hash, VolumeId};

/// Finds each record of one log of version 4, with its digest.
///
/// It checks no tag, so it finds forged records too, whose digests are never a head. It keeps no
/// ciphertext: whatever it is fed, it holds only the last inventory and the one that is arriving. Clone it
/// to try bytes that may be wrong.
#[derive(Debug, Clone)]
pub struct LogScanner {
    volume: VolumeId,
    log: FileName,
    is_foreign: bool,
    chain: LogChain,
    part: LogPiece,
    /// How much of that part is still to come.
    missing: usize,
    /// What has come of the header, or of the record's framing and clear part.
    kept: Vec<u8>,
    /// Of the record so far.
    hasher: blake3::Hasher,
    position: u64,
    record_start: u64,
    start: Option<Digest>,
    /// Of the last record, or else of the header's digest.
    counter: u64,
    inventory: Option<Arc<Inventory>>,
}

/// What the next bytes are.
#[derive(Debug, Clone, Copy)]
enum LogPiece {
    Header,
    Framing,
    /// The record has this many bytes between its framing and its tag.
    FixedClear(usize),
    /// This much ciphertext follows it.
    Inventory(usize),
    /// The ciphertext and the tag.
    Sealed,
    Damaged(Damage),
}

/// A whole record.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Scanned {
    /// It starts with the record's counter.
    pub digest: Digest,
    /// The last of its writer's writes that had been acked when it was sealed.
    pub acked: Option<u64>,
    /// Whether it has an inventory of its own.
    pub has_inventory: bool,
    /// It has no entries, no inventory and only one counter. Its writer has left it to prove `acked`, and never
    /// advances to it.
    pub is_ack_proof: bool,
    /// How many of the bytes after its framing are in the clear.
    pub clear_len: usize,
    /// The log, up to this record's end.
    pub log: Listed,
    /// Its own, or else the last before it.
    pub inventory: Arc<Inventory>,
}

impl Scanned {
    /// What a boot needs, if this record's digest is the head.
    pub fn needs(&self) -> Needs {
        Needs { log: Some(self.log), inventory: self.inventory.clone() }
    }
}

impl LogScanner {
    /// It expects the first byte of `log`.
    pub fn new(volume: VolumeId, log: FileName) -> Self {
        Self {
            volume,
            log,
            is_foreign: false,
            chain: LogChain::new(volume, log),
            part: LogPiece::Header,
            missing: HEADER_LEN,
            kept: Vec::new(),
            hasher: blake3::Hasher::new(),
            position: 0,
            record_start: 0,
            start: None,
            counter: 0,
            inventory: None,
        }
    }

    /// How many bytes it has taken.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// The digest that the log starts from, once its header has come.
    pub fn start(&self) -> Option<Digest> {
        self.start
    }

    /// Whether its header has come, and [names](block::salt_of) another volume.
    pub fn is_foreign(&self) -> bool {
        self.is_foreign
    }

    /// Takes bytes off the front of `bytes`, up to the end of the next record. None means that it has
    /// taken them all, and wants more.
    ///
    /// # Errors
    /// If the log cannot go on like this. That says nothing against the earlier records: a crash leaves
    /// any bytes after the head. Every later call fails too.
    pub fn next_record(&mut self, bytes: &mut &[u8]) -> Result<Option<Scanned>, Damage> {
        loop {
            if let LogPiece::Damaged(damage) = self.part {
                return Err(damage);
            }
            let piece;
            (piece, *bytes) = bytes.split_at(self.missing.min(bytes.len()));
            self.missing -= piece.len();
            self.position += piece.len() as u64;
            match self.part {
                LogPiece::Sealed => _ = self.hasher.update(piece),
                _ => self.kept.extend_from_slice(piece),
            }
            if self.missing > 0 {
                return Ok(None);
            }
            match self.end_part() {
                Ok(None) => {}
                Ok(record) => return Ok(record),
                Err(damage) => self.part = LogPiece::Damaged(damage),
            }
        }
    }

    fn end_part(&mut self) -> Result<Option<Scanned>, Damage> {
        (self.part, self.missing) = match self.part {
            LogPiece::Header => return self.end_header().map(|()| None),
            LogPiece::Framing => {
                (LogPiece::FixedClear(block::length_in(self.last_kept())?), Clear::FIXED_LEN)
            }
            LogPiece::FixedClear(length) => {
                let clear_len = Clear::length_in(self.last_kept())?;
                let ciphertext = length.checked_sub(clear_len).ok_or(Damage::Unsealed)?;
                (LogPiece::Inventory(ciphertext), clear_len - Clear::FIXED_LEN)
            }
            LogPiece::Inventory(ciphertext) => {
                self.hasher.update(&self.kept);
                (LogPiece::Sealed, ciphertext + TAG_LEN)
            }
            LogPiece::Sealed => return self.end_record().map(Some),
            LogPiece::Damaged(damage) => return Err(damage),
        };
        Ok(None)
    }

    fn last_kept<const N: usize>(&self) -> &[u8; N] {
        self.kept.last_chunk().expect("the part has come whole")
    }

    fn end_header(&mut self) -> Result<(), Damage> {
        let header = *self.last_kept();
        let start = match block::version_of(&header)? {
            VERSION => block::digest_in(&header)?,
            earlier => return Err(Damage::Keyed(earlier)),
        };
        (self.start, self.is_foreign) = (Some(start), !block::is_branded_for(self.volume, &header));
        self.begin_record(start);
        self.hasher.update(&header);
        Ok(())
    }

    fn begin_record(&mut self, before: Digest) {
        (self.part, self.missing) = (LogPiece::Framing, FRAMING_LEN);
        self.record_start = self.position;
        (self.hasher, self.counter) = (self.chain.hasher(before), counter_of(before));
        self.kept.clear();
        self.kept.shrink_to(HEADER_LEN);
    }

    fn end_record(&mut self) -> Result<Scanned, Damage> {
        let clear = &self.kept[FRAMING_LEN..];
        let Clear { counter, acked, inventory } = Clear::decode(clear)?;
        let has_inventory = inventory.is_some();
        let inventory = inventory.map(Arc::new).or_else(|| self.inventory.clone());
        let is_in_order = counter > self.counter && counter >= self.log.counter;
        let inventory = inventory.filter(|_| is_in_order).ok_or(Damage::Unsealed)?;
        let (digest, clear_len) = (labelled(counter, self.hasher.finalize()), clear.len());
        let log = Listed { file: self.log, length: self.position, hash: Hash(digest.0) };
        let is_bare = self.position - self.record_start == Clear::ACK_PROOF_LEN as u64;
        let is_ack_proof = is_bare && counter == self.counter + 1;
        self.inventory = Some(inventory.clone());
        self.begin_record(digest);
        Ok(Scanned { digest, acked, has_inventory, is_ack_proof, clear_len, log, inventory })
    }
}
