//! Bringing the records from a joiner's old disk up to a snapshot, one part at a time.
//!
//! The joiner sends a short hint for each bucket of about four records. The leader answers with
//! the buckets whose hints are not its own, and with a full hash of all the others, which the joiner
//! checks against the records in its memory. So hints only save bytes, and nothing trusts them.
//!
//! No hash is kept between rejoins. They are made from the snapshot, away from the core's thread.

use crate::message::{SnapshotHints, SnapshotId, SnapshotPatch};
use crate::state::Row;
use crate::volume_map::{Shard, shard_among};
use std::ops::Range;
use tallyguard_protocol::ids::{Hash, MemberId, VolumeId};
use tallyguard_protocol::planted::{Bug, Size};
use tallyguard_protocol::wire;

/// In each shard. It is a power of two.
const BUCKETS: Size = Size { usual: 128, shrunk: 2 };
/// Shrunk, different buckets often have the same hint.
const HINT_MASK: Size = Size { usual: u32::MAX as usize, shrunk: 1 };

/// Work that is too slow for the core's thread. Give its result to [`crate::Node::finish_task`].
#[derive(Debug)]
pub struct SnapshotTask(pub(crate) Work);

#[derive(Debug)]
pub struct TaskResult(pub(crate) Done);

#[derive(Debug)]
pub(crate) enum Work {
    Hash { name: SnapshotId, part: CachedPart },
    Compare { to: MemberId, hints: SnapshotHints, shards: Vec<Shard<Row>> },
    Patch { part: CachedPart, patch: SnapshotPatch },
}

#[derive(Debug)]
pub(crate) enum Done {
    Hashed {
        part: CachedPart,
        hints: SnapshotHints,
    },
    Compared {
        to: MemberId,
        patch: SnapshotPatch,
    },
    /// There are no shards if the leader's hash did not confirm what was kept.
    Patched {
        name: SnapshotId,
        numbers: Range<usize>,
        total: usize,
        shards: Option<Vec<Shard<Row>>>,
    },
}

/// What the cache has for some of the snapshot's shards.
#[derive(Debug)]
pub(crate) struct CachedPart {
    pub numbers: Range<usize>,
    /// How many shards the snapshot has.
    pub total: usize,
    /// For each number, the cache's shard that would hold its records. It may hold others too.
    pub sources: Vec<Shard<Row>>,
    /// Empty until its hints are made.
    pub buckets: Buckets,
}

/// The encodings of some shards' buckets, each with its records in the order of their ids.
#[derive(Debug, Default)]
pub(crate) struct Buckets {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl SnapshotTask {
    pub fn run(self) -> TaskResult {
        TaskResult(match self.0 {
            Work::Hash { name, mut part } => {
                let shards = part.numbers.clone().zip(&part.sources);
                part.buckets = Buckets::of(shards.map(|(number, source)| {
                    source
                        .iter()
                        .filter(move |&(volume, _)| shard_among(part.total, volume) == number)
                }));
                let (numbers, hints) =
                    (part.numbers.clone(), part.buckets.iter().map(hint).collect());
                Done::Hashed { hints: SnapshotHints { name, numbers, hints }, part }
            }
            Work::Compare { to, hints, shards } => {
                Done::Compared { to, patch: compare(&hints, &shards) }
            }
            Work::Patch { part, patch } => Done::Patched {
                name: patch.name,
                numbers: part.numbers.clone(),
                total: part.total,
                shards: part.patched(patch),
            },
        })
    }
}

impl CachedPart {
    fn patched(self, patch: SnapshotPatch) -> Option<Vec<Shard<Row>>> {
        let SnapshotPatch { replaced, rows: sent, kept, .. } = patch;
        if kept != self.buckets.hash_of_kept(&replaced) && !Bug::CacheIsTrusted.is_planted() {
            return None;
        }
        let mut sources = self.sources.into_iter();
        let shard = |(at, sent): (usize, Vec<_>)| {
            let Some(source) = sources.next() else { return Shard::new(sent) };
            source.patched(sent, |volume| {
                shard_among(self.total, volume) == self.numbers.start + at
                    && !is_set(&replaced, at * BUCKETS.get() + bucket_of(volume))
            })
        };
        Some(sent.into_iter().enumerate().map(shard).collect())
    }
}

impl Buckets {
    fn of<'a>(shards: impl Iterator<Item = impl Iterator<Item = (VolumeId, &'a Row)>>) -> Self {
        let (mut buckets, mut rows) = (Self::default(), vec![Vec::new(); BUCKETS.get()]);
        for shard in shards {
            shard.for_each(|(volume, row)| rows[bucket_of(volume)].push((volume, row)));
            for bucket in &mut rows {
                bucket.sort_unstable_by_key(|&(volume, _)| u128::from_be_bytes(volume.0));
                wire::PEER_LINK.encode_into(bucket, &mut buckets.bytes);
                buckets.ends.push(buckets.bytes.len());
                bucket.clear();
            }
        }
        buckets
    }

    fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let starts = [0].iter().chain(&self.ends);
        starts.zip(&self.ends).map(|(&start, &end)| &self.bytes[start..end])
    }

    /// Each encoding says how long it is. BLAKE3 is several times as fast on one long input.
    fn hash_of_kept(&self, replaced: &[u8]) -> Hash {
        let kept = self.iter().enumerate().filter(|&(bucket, _)| !is_set(replaced, bucket));
        let kept = Vec::from_iter(kept.map(|(_, encoding)| encoding)).concat();
        Hash(blake3::derive_key("tallyguard kept records", &kept))
    }
}

/// Every bucket with no hint is sent, so a joiner that gives none gets the whole part.
fn compare(hints: &SnapshotHints, shards: &[Shard<Row>]) -> SnapshotPatch {
    let buckets = Buckets::of(shards.iter().map(Shard::iter));
    let mut replaced = vec![0; buckets.ends.len().div_ceil(8)];
    for (bucket, encoding) in buckets.iter().enumerate() {
        let differs = hints.hints.get(bucket) != Some(&hint(encoding));
        replaced[bucket / 8] |= u8::from(differs) << (bucket % 8);
    }
    let differing = |(at, shard): (usize, &Shard<Row>)| {
        let is_sent = |volume| is_set(&replaced, at * BUCKETS.get() + bucket_of(volume));
        let rows = shard.iter().filter(|&(volume, _)| is_sent(volume));
        rows.map(|(volume, row)| (volume, row.clone())).collect()
    };
    SnapshotPatch {
        name: hints.name,
        first: hints.numbers.start,
        rows: shards.iter().enumerate().map(differing).collect(),
        kept: buckets.hash_of_kept(&replaced),
        replaced,
    }
}

/// The bytes before this one pick the shard.
fn bucket_of(volume: VolumeId) -> usize {
    usize::from(volume.0[7]) & (BUCKETS.get() - 1)
}

fn is_set(bits: &[u8], bit: usize) -> bool {
    bits.get(bit / 8).is_some_and(|byte| byte >> (bit % 8) & 1 == 1)
}

/// A quick checksum. It is ours because two releases must agree on it, or every record is sent.
fn hint(encoding: &[u8]) -> [u8; 4] {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let mix = |sum: u64, word: u64| (sum ^ word).wrapping_mul(ODD).rotate_left(32);
    let (words, rest) = encoding.as_chunks();
    let words = words.iter().map(|&word| u64::from_le_bytes(word));
    let last = rest.iter().fold(0, |word, &byte| word << 8 | u64::from(byte));
    let sum = words.chain([last, 0]).fold(0, mix);
    (sum as u32 & HINT_MASK.get() as u32).to_le_bytes()
}
