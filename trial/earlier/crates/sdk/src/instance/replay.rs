//! A state being rebuilt from a checkpoint's blocks and the records after it.

use super::checkpoint::MAX_SMALL_BYTES;
use crate::Fingerprint;
use crate::disk::{BootFiles, DiskOp, FileKind, FileName};
use crate::format::Keys;
use crate::format::chain::Trailer;
use crate::format::file::{Bookmark, Damage};
use crate::store::{Store, Unmerged};
use tallyguard_protocol::ids::{Digest, Hash};
use tallyguard_protocol::planted::Bug;

/// Entries wait to be merged into the store together, until they take half of its memory or this.
const LEAST_MERGE_BYTES: usize = 8 << 20;

/// A state that has been verified against the head.
#[derive(Default)]
pub(super) struct Loaded {
    pub store: Store,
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
}

pub(super) struct Source {
    pub file: FileName,
    /// The part of it that the state came from.
    pub used: Fingerprint,
    /// Zeros, or records that were never acked, follow that.
    pub has_tail: bool,
}

impl Loaded {
    /// Whether any head that descends from this state can need `file`.
    pub fn may_need(&self, file: FileName) -> bool {
        self.sources.binary_search_by_key(&file, |source| source.file).is_ok()
            || self.unfinished.contains(&file)
    }

    /// The checkpoint that the state came from, if its sync may have failed. Release 0.2 advanced to
    /// a small one without waiting for that sync, and nothing shows which release wrote a file.
    pub fn doubtful_checkpoint(&self) -> Option<FileName> {
        let Source { file, used, .. } = *self.sources.first()?;
        let is_small = file.kind == FileKind::Checkpoint && used.length() <= MAX_SMALL_BYTES as u64;
        (is_small && !Bug::UnsyncedCheckpointTrusted.is_planted()).then_some(file)
    }

    /// Lets a checkpoint that has the recorded hash take the place of the files before it.
    pub fn start_from(&mut self, file: FileName, used: Fingerprint) {
        self.unfinished.retain(|it| *it > file);
        self.sources.retain(|it| it.file > file);
        self.log_bytes = self.sources.iter().map(|it| it.used.length() as usize).sum();
        self.sources.insert(0, Source { file, used, has_tail: false });
    }

    pub fn trims(&self) -> impl Iterator<Item = DiskOp> {
        let with_tails = self.sources.iter().filter(|source| source.has_tail);
        with_tails.map(|&Source { file, used, .. }| DiskOp::Trim { file, length: used.length() })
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
    /// The checkpoint's hash, until a record is met that carries it.
    pub unproven: Option<Hash>,
    unmerged: Unmerged,
}

impl Default for Replay {
    fn default() -> Self {
        let (loaded, unmerged) = Default::default();
        Self { loaded, reached: Digest::EMPTY, unproven: None, unmerged }
    }
}

impl Replay {
    pub fn continuing(loaded: Loaded, reached: Digest) -> Self {
        Self { loaded: Loaded { new_bytes: 0, ..loaded }, reached, ..Self::default() }
    }

    pub fn apply(&mut self, keys: &Keys, log: FileName, record: &[u8]) -> Result<(), Damage> {
        let (entries, trailer) = Trailer::split_off(record).ok_or(Damage::Unsealed)?;
        self.reached = keys.extend(self.reached, trailer.counter, record);
        if let Some(recorded) = trailer.checkpoint_hash
            && self.unproven.take_if(|hash| *hash == recorded).is_none()
        {
            self.loaded.unfinished.push(log.its_checkpoint());
            self.loaded.recorded = Some((log.its_checkpoint(), recorded));
        }
        self.loaded.log_bytes += record.len();
        self.loaded.new_bytes += record.len();
        let mut rest = entries;
        while !rest.is_empty() {
            let limit = LEAST_MERGE_BYTES.max(self.loaded.store.encoded_bytes() / 2);
            rest = self.unmerged.add_within(limit, rest);
            if self.unmerged.memory() >= limit {
                self.merge();
            }
        }
        Ok(())
    }

    fn merge(&mut self) {
        std::mem::take(&mut self.unmerged).merge_into(&mut self.loaded.store);
    }

    pub fn finish(mut self) -> Loaded {
        self.merge();
        self.loaded
    }
}
