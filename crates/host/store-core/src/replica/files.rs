//! The files that a store has of one volume, and what it has proved of each.

use super::log_index::LogIndex;
use crate::{FileStanding, ShelvedFile};
use std::collections::BTreeMap;
use std::sync::Arc;
use tallyguard_layout::{FileKind, FileName, Inventory, Listed, Needs, Witness, counter_of};
use tallyguard_protocol::ids::{Digest, VolumeId};
use tallyguard_protocol::planted::Bug;

#[derive(Debug, Default)]
pub(super) struct Holdings {
    files: BTreeMap<FileName, KeptFile>,
    /// The last inventory all of whose files were found here, so that a write need not look at each.
    whole: Option<Arc<Inventory>>,
}

#[derive(Debug)]
pub(super) struct KeptFile {
    /// On the disk.
    pub length: u64,
    pub proof: FileProof,
    /// A log's. It is kept as evidence while it is out of date.
    pub index: Option<Box<LogIndex>>,
    /// What a checkpoint's header holds. One that arrives later proves no more than the head that the store has read.
    pub start: Option<Digest>,
    /// Where a log must be read from, before its index may be used. Of a checkpoint, only the header is read.
    pub unread: Option<ScanStart>,
    /// The disk failed the last such read.
    pub is_cut_short: bool,
    /// The file still counts while it waits to be hashed again.
    pub doubt: Option<Doubt>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum FileProof {
    None,
    /// A segment that an earlier launch of this store has synced and hashed. Names are never reused.
    Named,
    Matches(Listed),
    Fails(Listed),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum ScanStart {
    Beginning,
    EndOfIndex,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Doubt {
    Routine,
    Suspected,
}

impl KeptFile {
    pub fn new(length: u64, proof: FileProof) -> Self {
        Self {
            length,
            proof,
            index: None,
            start: None,
            unread: None,
            is_cut_short: false,
            doubt: None,
        }
    }

    /// Shows `witness` all that a boot's own disk would.
    pub fn testify(&self, file: FileName, witness: &mut Witness) {
        self.index.iter().for_each(|index| index.testify(witness));
        self.start.into_iter().for_each(|start| witness.note_file(file, start));
    }

    pub fn usable_index(&self) -> Option<&LogIndex> {
        self.index.as_deref().filter(|_| self.unread != Some(ScanStart::Beginning))
    }

    pub fn is_sound(&self) -> bool {
        matches!(self.proof, FileProof::Named | FileProof::Matches(_))
    }

    pub fn distrust(&mut self) {
        (self.proof, self.doubt) = (FileProof::None, None);
    }

    fn holds(&self, listed: Listed) -> bool {
        let has_record = |index: &LogIndex| {
            index.find(Digest(listed.hash.0)).is_some_and(|needs| needs.log == Some(listed))
        };
        self.proof == FileProof::Matches(listed)
            || self.proof == FileProof::Named && self.length == listed.length
            || self.usable_index().is_some_and(has_record)
    }
}

impl Holdings {
    pub fn found(files: Vec<ShelvedFile>) -> Self {
        let holding = |ShelvedFile { file, length, standing }| {
            // One that is merely touched counts meanwhile, or a backup with hard links would stop every write.
            let is_hashed = file.is_segment()
                && (standing <= FileStanding::Touched || Bug::StoreBelievesNames.is_planted());
            let proof = if is_hashed { FileProof::Named } else { FileProof::None };
            let is_touched = is_hashed && standing == FileStanding::Touched;
            let unread = (!file.is_segment()).then_some(ScanStart::Beginning);
            let doubt = is_touched.then_some(Doubt::Suspected);
            (file, KeptFile { unread, doubt, ..KeptFile::new(length, proof) })
        };
        Self { files: files.into_iter().map(holding).collect(), whole: None }
    }

    pub fn len(&self) -> usize {
        self.files.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (FileName, &KeptFile)> {
        self.files.iter().map(|(file, holding)| (*file, holding))
    }

    pub fn get(&self, file: FileName) -> Option<&KeptFile> {
        self.files.get(&file)
    }

    /// For a change that may take a proof away.
    pub fn change(&mut self, file: FileName) -> Option<&mut KeptFile> {
        self.whole = None;
        self.files.get_mut(&file)
    }

    /// For bytes that are added to a log, which is made if there is none.
    pub fn growing(&mut self, volume: VolumeId, log: FileName) -> (&mut u64, &mut LogIndex) {
        let holding = self.files.entry(log).or_insert_with(|| KeptFile::new(0, FileProof::None));
        let index = holding.index.get_or_insert_with(|| Box::new(LogIndex::new(volume, log)));
        (&mut holding.length, index)
    }

    pub fn insert(&mut self, listed: Listed) {
        self.files.insert(listed.file, KeptFile::new(listed.length, FileProof::Matches(listed)));
    }

    pub fn remove(&mut self, file: FileName) {
        self.whole = None;
        self.files.remove(&file);
    }

    pub fn doubt(&mut self, file: FileName, doubt: Doubt) {
        if let Some(holding) = self.files.get_mut(&file) {
            holding.doubt = holding.doubt.max(Some(doubt));
        }
    }

    pub fn forget_records_before(&mut self, counter: u64) {
        let indexes = self.files.values_mut().filter_map(|it| it.index.as_mut());
        indexes.for_each(|index| index.forget_before(counter));
    }

    /// The logs that start at or before `digest`, the last first. Only a stray file can precede the right one.
    pub fn logs_before(&self, digest: Digest) -> impl Iterator<Item = &KeptFile> {
        let last = FileName { counter: counter_of(digest), kind: FileKind::Log };
        self.files.range(..=last).rev().filter(|it| it.0.kind == FileKind::Log).map(|it| it.1)
    }

    /// What `digest` needs, if its record is here. That much is proved by the digest itself.
    pub fn find(&self, digest: Digest) -> Option<Needs> {
        match digest {
            Digest::EMPTY => Some(Needs::default()),
            _ => self.logs_before(digest).find_map(|it| it.usable_index()?.find(digest)),
        }
    }

    pub fn holds(&self, listed: Listed) -> bool {
        self.files.get(&listed.file).is_some_and(|it| it.holds(listed))
    }

    /// What `digest` needs, if all of that is here.
    pub fn whole(&mut self, digest: Digest) -> Option<Needs> {
        let needs = self.find(digest)?;
        if !self.whole.as_ref().is_some_and(|it| Arc::ptr_eq(it, &needs.inventory)) {
            for &listed in &needs.inventory.files {
                match self.files.get_mut(&listed.file).filter(|it| it.holds(listed)) {
                    // The proof outlasts a log's record in its index.
                    Some(holding) => holding.proof = FileProof::Matches(listed),
                    None if Bug::ReceiptIgnoresTheInventory.is_planted() => {}
                    None => return None,
                }
            }
            self.whole = Some(needs.inventory.clone());
        }
        Some(needs)
    }

    pub fn witness(&self) -> Witness {
        let mut witness = Witness::default();
        self.iter().for_each(|(file, kept)| kept.testify(file, &mut witness));
        witness
    }

    pub fn bytes(&self) -> u64 {
        self.files.values().map(|it| it.length).sum()
    }
}
