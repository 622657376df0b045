//! A state being rebuilt from a checkpoint's blocks and the records after it.

use super::budget::has_loose_files;
use super::checkpoint::MAX_SMALL_BYTES;
use super::short_log::ShortLog;
use crate::Fingerprint;
use crate::disk::{BootFiles, DiskOp, FileKind, FileName};
use crate::format::Keys;
use crate::format::reader::{Bookmark, Reader};
use crate::format::record::OpenedRecord;
use crate::segment::Runs;
use crate::store::{Store, Unmerged};
use crate::wiped::Wiped;
use std::sync::Arc;
use tallyguard_layout::{Clear, Damage, Inventory, Listed};
use tallyguard_protocol::ids::{Digest, Hash};
use tallyguard_protocol::planted::Bug;

/// Entries wait to be merged into the store together, until they take half of its memory or this.
const LEAST_MERGE_BYTES: usize = 8 << 20;

/// A state that has been verified against the head.
#[derive(Default)]
pub(super) struct Loaded {
    pub store: Store,
    /// The last that was replayed. None for the versions that have none.
    pub inventory: Option<Arc<Inventory>>,
    /// The files that it came from, in order.
    pub sources: Vec<Source>,
    /// Later checkpoints that the chain records, and that were not whole. The instance of release
    /// 0.2 that wrote one may only be paused: it can still finish it, and remove the files before it.
    pub unfinished: Vec<FileName>,
    /// How much was replayed after the checkpoint.
    pub log_bytes: usize,
    /// The last of `unfinished` with its hash, until that file has been looked at again.
    pub recorded: Option<(FileName, Hash)>,
    /// The state's digest, and where its last record ends in the last source.
    pub end: Option<(Digest, Bookmark)>,
    /// How much the last check had to catch up on.
    pub new_bytes: usize,
    /// The last source, if a checkpoint is overdue and the next log could take that one's place.
    pub short_log: Option<Box<ShortLog>>,
}

#[derive(Clone, Copy)]
pub(super) struct Source {
    pub file: FileName,
    /// The part of it that the state came from.
    pub used: Fingerprint,
    /// Zeros, or records that were never acked, follow that.
    pub has_tail: bool,
    /// Of all that, only the proof of the last ack opens.
    pub ends_in_a_proof: bool,
    /// By which an inventory lists that part.
    hash: Hash,
}

impl Source {
    /// All that `reader` has opened.
    pub fn of(reader: &Reader) -> Self {
        let Listed { file, hash, .. } = reader.listed();
        Self { file, used: reader.fingerprint(), has_tail: false, ends_in_a_proof: false, hash }
    }

    pub fn listed(&self) -> Listed {
        Listed { file: self.file, length: self.used.length(), hash: self.hash }
    }
}

impl Loaded {
    /// In the order of their names.
    pub fn segments(&self) -> Vec<Listed> {
        let listed = self.inventory.iter().flat_map(|inventory| &inventory.files);
        listed.filter(|it| it.file.is_segment()).copied().collect()
    }

    /// Whether any head that descends from this state can need `file`.
    pub fn may_need(&self, file: FileName) -> bool {
        self.sources.binary_search_by_key(&file, |source| source.file).is_ok()
            || self.unfinished.contains(&file)
    }

    /// The checkpoint that the state came from, if its sync may have failed. Release 0.2 advanced to
    /// a small one without waiting for that sync. Later releases' count too, so that every launch
    /// that writes leaves a small volume with one checkpoint and one log.
    pub fn doubtful_checkpoint(&self) -> Option<FileName> {
        let Source { file, used, .. } = *self.sources.first()?;
        let is_small = file.kind == FileKind::Checkpoint && used.length() <= MAX_SMALL_BYTES as u64;
        let is_trusted =
            self.store.runs().is_layered() || Bug::UnsyncedCheckpointTrusted.is_planted();
        (is_small && !is_trusted).then_some(file)
    }

    /// Lets a checkpoint that has the recorded hash take the place of the files before it.
    pub fn start_from(&mut self, checkpoint: Source) {
        self.unfinished.retain(|it| *it > checkpoint.file);
        self.sources.retain(|it| it.file > checkpoint.file);
        self.log_bytes = self.sources.iter().map(|it| it.used.length() as usize).sum();
        self.sources.insert(0, checkpoint);
    }

    pub fn trims(&self, keeps_proofs: bool) -> impl Iterator<Item = DiskOp> {
        self.sources.iter().filter(|source| source.has_tail).map(move |source| {
            let proof =
                if keeps_proofs && source.ends_in_a_proof { Clear::ACK_PROOF_LEN } else { 0 };
            DiskOp::Trim { file: source.file, length: source.used.length() + proof as u64 }
        })
    }

    pub fn files(&self) -> BootFiles {
        let verified = self.sources.iter().map(|source| (source.file, source.used)).collect();
        BootFiles { verified, unfinished: self.unfinished.clone() }
    }
}

pub(super) struct Replay {
    pub loaded: Loaded,
    /// The digest of the state so far.
    pub reached: Digest,
    /// How many proofs of acks follow the last write. Each has taken one counter.
    pub trailing_proofs: u64,
    /// The checkpoint's hash, until a record is met that carries it.
    pub unproven: Option<Hash>,
    unmerged: Unmerged,
    /// The last list of runs, until it is decoded. A log can have hundreds, and each is whole.
    runs: Option<Wiped>,
}

impl Default for Replay {
    fn default() -> Self {
        let (loaded, unmerged) = Default::default();
        Self {
            loaded,
            reached: Digest::EMPTY,
            trailing_proofs: 0,
            unproven: None,
            unmerged,
            runs: None,
        }
    }
}

impl Replay {
    pub fn continuing(loaded: Loaded, reached: Digest) -> Self {
        Self { loaded: Loaded { new_bytes: 0, ..loaded }, reached, ..Self::default() }
    }

    /// Call it before a log's first record.
    pub fn begin_log(&mut self) {
        let is_overdue = has_loose_files(self.loaded.sources.len());
        self.loaded.short_log = is_overdue.then(|| ShortLog::starting_from(self.reached));
    }

    pub fn apply(&mut self, log: FileName, record: &OpenedRecord) {
        self.reached = record.digest;
        self.trailing_proofs = if record.is_ack_proof() { self.trailing_proofs + 1 } else { 0 };
        // No other log can vouch for the checkpoint that this one starts from.
        let short_log = self.loaded.short_log.take().filter(|_| record.checkpoint_hash.is_none());
        self.loaded.short_log = short_log.and_then(|it| it.with(record.entries));
        // Each later inventory of the log lists the checkpoint again.
        if let Some(recorded) = record.checkpoint_hash
            && self.unproven.take_if(|hash| *hash == recorded).is_none()
            && !self.loaded.may_need(log.its_checkpoint())
        {
            self.loaded.unfinished.push(log.its_checkpoint());
            self.loaded.recorded = Some((log.its_checkpoint(), recorded));
        }
        let mut length = record.entries.len() + Clear::FIXED_LEN;
        if let Some((inventory, runs)) = &record.lists {
            self.take_lists(inventory, runs);
            length += runs.len();
        }
        self.loaded.log_bytes += length;
        self.loaded.new_bytes += length;
        let mut rest = record.entries;
        while !rest.is_empty() {
            let limit = LEAST_MERGE_BYTES.max(self.loaded.store.encoded_bytes() / 2);
            rest = self.unmerged.add_within(limit, rest);
            if self.unmerged.memory() >= limit {
                self.merge();
            }
        }
    }

    fn take_lists(&mut self, inventory: &Arc<Inventory>, runs: &[u8]) {
        self.loaded.inventory = Some(inventory.clone());
        self.runs = (!runs.is_empty()).then(|| Wiped(runs.to_vec()));
        let is_new = self.runs.is_some() && !self.loaded.store.runs().is_layered();
        if is_new && !Bug::ReplayDropsDeletions.is_planted() {
            // From this record on, a deletion has to hide what the runs have.
            let mut runs = Runs::default();
            runs.become_layered();
            self.merge();
            self.loaded.store.set_runs(runs);
        }
    }

    fn merge(&mut self) {
        std::mem::take(&mut self.unmerged).merge_into(&mut self.loaded.store);
    }

    pub fn finish(mut self, keys: &Keys) -> Result<Loaded, Damage> {
        self.merge();
        if let Some(runs) = &self.runs {
            self.loaded.store.set_runs(Runs::decode(keys, runs)?);
        }
        Ok(self.loaded)
    }
}
