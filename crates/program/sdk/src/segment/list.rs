//! The stored form of the list of runs: the byte 1, and then postcard.

use super::file::{SealedSegment, SegmentFacts};
use super::run::{RunParts, SegmentPart};
use crate::format::{Keys, segment_key};
use crate::limits::MAX_KEY;
use crate::wiped::Wiped;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tallyguard_layout::Damage;
use tallyguard_protocol::wire::Format;

const RUNS: Format = Format::new("list of runs", 1);
/// More than postcard needs for a part, beside its keys.
const MOST_BYTES_A_PART: usize = 192;

/// The runs follow each other, newest first.
#[derive(Serialize, Deserialize)]
struct StoredPart<'a> {
    starts_a_run: bool,
    facts: SegmentFacts,
    is_whole: bool,
    first_key: &'a [u8],
    last_key: &'a [u8],
}

pub(super) fn encode<'a>(runs: impl Iterator<Item = &'a RunParts>) -> Wiped {
    let stored = |(at, part): (usize, &'a SegmentPart)| StoredPart {
        starts_a_run: at == 0,
        facts: part.segment.facts,
        is_whole: part.is_whole,
        first_key: &part.first_key,
        last_key: &part.segment.last_key,
    };
    let parts = Vec::from_iter(runs.flat_map(|run| run.iter().enumerate().map(stored)));
    let keys: usize = parts.iter().map(|part| part.first_key.len() + part.last_key.len()).sum();
    let mut bytes = Wiped::default();
    RUNS.encode_into(&parts, bytes.with_room(keys + (parts.len() + 1) * MOST_BYTES_A_PART));
    bytes
}

pub(super) fn decode(keys: &Keys, bytes: &[u8]) -> Result<Vec<RunParts>, Damage> {
    let stored: Vec<StoredPart> = RUNS.decode(bytes).map_err(|_| Damage::Unsealed)?;
    let run = |parts: &[StoredPart]| {
        let is_sorted = parts.is_sorted_by(|earlier, later| earlier.last_key < later.first_key);
        let is_sound = is_sorted && parts[0].starts_a_run && parts.iter().all(StoredPart::is_sound);
        let opened = || Arc::new(parts.iter().map(|part| part.open(keys)).collect());
        is_sound.then(opened).ok_or(Damage::Unsealed)
    };
    stored.chunk_by(|_, next| !next.starts_a_run).map(run).collect()
}

impl StoredPart<'_> {
    fn is_sound(&self) -> bool {
        let SegmentFacts { listed, entries, deletions, .. } = self.facts;
        listed.file.is_segment()
            && listed.length <= u32::MAX.into()
            && deletions <= entries
            && self.first_key <= self.last_key
            && self.first_key.len().max(self.last_key.len()) <= MAX_KEY
    }

    fn open(&self, keys: &Keys) -> SegmentPart {
        let cipher = segment_key::open(keys, self.facts.listed.file, &self.facts.salt);
        let segment = SealedSegment::new(self.facts, self.last_key, cipher);
        SegmentPart { first_key: Wiped(self.first_key.to_vec()), is_whole: self.is_whole, segment }
    }
}
