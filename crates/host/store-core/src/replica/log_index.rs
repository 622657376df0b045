//! What a store knows of one log.

use std::collections::VecDeque;
use std::sync::Arc;
use tallyguard_layout::{
    Damage, FileName, Inventory, Listed, LogScanner, Needs, Scanned, Witness, counter_of,
};
use tallyguard_protocol::ids::{Digest, Hash, VolumeId};
use tallyguard_protocol::record::WINDOW;

/// The recent records of a log. Rot can make wrong ones, but never one whose digest is a head.
#[derive(Debug, Clone)]
pub(super) struct LogIndex {
    log: FileName,
    /// It has been fed the first `length` bytes.
    pub scanner: LogScanner,
    pub length: u64,
    /// What its header holds, if a scan has found that and no record.
    lone_start: Option<Digest>,
    /// Only those that are synced.
    records: VecDeque<IndexedRecord>,
    /// Of the last record.
    pub sealed: u64,
    /// Of the last that an advance could name.
    pub last_write: u64,
    /// The counters of the last record that could be an owner's, and of the write that it calls acked.
    plausible: u64,
    pub acked: u64,
    /// What follows the last record cannot be the start of another.
    pub is_broken: bool,
}

#[derive(Debug, Clone)]
struct IndexedRecord {
    digest: Digest,
    end: u64,
    inventory: Arc<Inventory>,
}

impl LogIndex {
    pub fn new(volume: VolumeId, log: FileName) -> Self {
        let (scanner, records) = (LogScanner::new(volume, log), VecDeque::new());
        Self {
            log,
            scanner,
            length: 0,
            lone_start: None,
            records,
            sealed: 0,
            last_write: 0,
            plausible: 0,
            acked: 0,
            is_broken: false,
        }
    }

    /// Takes the owner's next bytes, and gives the records that they end. Add those once they are synced.
    pub fn follow(&mut self, mut bytes: &[u8], records: &mut Vec<Scanned>) {
        self.length += bytes.len() as u64;
        while let Ok(Some(record)) = self.scanner.next_record(&mut bytes) {
            records.push(record);
        }
    }

    /// Takes bytes from the disk, through a scanner that is ahead of its own. It keeps only whole records,
    /// since a crash leaves any bytes after the last. False means that the log cannot go on.
    pub fn read(&mut self, ahead: &mut LogScanner, mut bytes: &[u8]) -> bool {
        loop {
            match ahead.next_record(&mut bytes) {
                Ok(Some(record)) => {
                    (self.length, self.is_broken) = (record.log.length, false);
                    self.scanner.clone_from(ahead);
                    self.add(record);
                }
                end => {
                    if self.length == 0 {
                        self.lone_start = ahead.start().filter(|_| !ahead.is_foreign());
                    }
                    let Err(damage) = end else { return true };
                    self.is_broken = damage != Damage::Zeros;
                    return false;
                }
            }
        }
    }

    pub fn add(&mut self, record: Scanned) {
        let Scanned { digest, acked, log, inventory, is_ack_proof, .. } = record;
        // With no key the store cannot check a tag, and one rotten counter would freeze it for ever. But an
        // owner calls only an earlier record acked, and seals none more than a window past that.
        let (counter, earlier) =
            (counter_of(digest), self.sealed.max(self.log.counter.saturating_sub(1)));
        if acked.is_none_or(|it| it <= earlier)
            && counter - acked.unwrap_or(self.log.counter) <= WINDOW
        {
            (self.plausible, self.acked) = (counter, self.acked.max(acked.unwrap_or(0)));
        }
        self.sealed = counter;
        self.last_write = if is_ack_proof { self.last_write } else { counter };
        self.records.push_back(IndexedRecord { digest, end: log.length, inventory });
    }

    pub fn find(&self, digest: Digest) -> Option<Needs> {
        let (counter, key) = (counter_of(digest), |it: &IndexedRecord| counter_of(it.digest));
        // Each write asks for the last record and the one before it, and a search would miss the cache at every step.
        let recent = self.records.iter().rev().take(2).find(|it| key(it) == counter);
        let search = || self.records.get(self.records.binary_search_by_key(&counter, key).ok()?);
        let record = recent.or_else(search).filter(|it| it.digest == digest)?;
        let log = Listed { file: self.log, length: record.end, hash: Hash(digest.0) };
        Some(Needs { log: Some(log), inventory: record.inventory.clone() })
    }

    /// Whether any record that it knows has bytes past this offset.
    pub fn has_a_record_past(&self, offset: u64) -> bool {
        self.records.back().is_some_and(|it| it.end > offset)
    }

    /// Whether both have the same last record, and so the same bytes up to its end.
    pub fn ends_like(&self, other: &Self) -> bool {
        let last = self.records.back().zip(other.records.back());
        self.sealed == other.sealed && last.is_none_or(|(one, other)| one.digest == other.digest)
    }

    /// Forgets the records before this counter.
    pub fn forget_before(&mut self, counter: u64) {
        let count = self.records.partition_point(|it| counter_of(it.digest) < counter);
        self.records.drain(..count);
        self.records.shrink_to(2 * self.records.len().max(count));
    }

    /// The state that it starts from.
    pub fn start(&self) -> Option<Digest> {
        self.scanner.start().or(self.lone_start)
    }

    pub fn testify(&self, witness: &mut Witness) {
        if self.scanner.is_foreign() {
            return;
        }
        match self.start().filter(|it| counter_of(*it) < self.log.counter) {
            Some(start) if self.length == 0 => witness.note_empty_log(self.log, start),
            Some(start) => witness.note_file(self.log, start),
            None => {}
        }
        witness.note_write(self.plausible, self.acked);
    }
}
