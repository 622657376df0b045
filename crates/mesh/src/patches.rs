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

/// In each shard.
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
    /// Of each bucket, once they are hashed.
    pub hashes: Vec<Hash>,
}

impl SnapshotTask {
    pub fn run(self) -> TaskResult {
        TaskResult(match self.0 {
            Work::Hash { name, mut part } => {
                part.hashes = part.shards().flat_map(hash_buckets).collect();
                let (numbers, hints) = (part.numbers.clone(), part.hashes.iter().map(hint));
                Done::Hashed {
                    hints: SnapshotHints { name, numbers, hints: hints.collect() },
                    part,
                }
            }
            Work::Compare { to, hints, shards } => {
                Done::Compared { to, patch: compare(&hints, &shards) }
            }
            Work::Patch { part, patch } => Done::Patched {
                name: patch.name,
                numbers: part.numbers.clone(),
                shards: part.patched(patch),
            },
        })
    }
}

impl CachedPart {
    fn shards(&self) -> impl Iterator<Item = impl Iterator<Item = (VolumeId, &Row)>> {
        self.numbers.clone().zip(&self.sources).map(move |(number, source)| {
            source.iter().filter(move |&(volume, _)| shard_among(self.total, volume) == number)
        })
    }

    fn patched(&self, patch: SnapshotPatch) -> Option<Vec<Shard<Row>>> {
        let SnapshotPatch { replaced, rows: sent, kept, .. } = patch;
        if kept != hash_of_kept(&self.hashes, &replaced) && !Bug::CacheIsTrusted.is_planted() {
            return None;
        }
        let mut cached = self.shards();
        let shard = |(at, sent): (usize, Vec<_>)| {
            let is_kept = |&(volume, _): &(VolumeId, &Row)| {
                !is_set(&replaced, at * BUCKETS.get() + bucket_of(volume))
            };
            let kept = cached.next().into_iter().flatten().filter(is_kept);
            let mut rows =
                Vec::with_capacity(sent.len() + self.sources.get(at).map_or(0, Shard::len));
            rows.extend(kept.map(|(volume, row)| (volume, row.clone())).chain(sent));
            Shard::new(rows)
        };
        Some(sent.into_iter().enumerate().map(shard).collect())
    }
}

/// Every bucket with no hint is sent, so a joiner that gives none gets the whole part.
fn compare(hints: &SnapshotHints, shards: &[Shard<Row>]) -> SnapshotPatch {
    let hashes: Vec<_> = shards.iter().flat_map(|shard| hash_buckets(shard.iter())).collect();
    let mut replaced = vec![0; hashes.len().div_ceil(8)];
    for (bucket, hash) in hashes.iter().enumerate() {
        let differs = hints.hints.get(bucket) != Some(&hint(hash));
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
        kept: hash_of_kept(&hashes, &replaced),
        replaced,
    }
}

/// The bytes before this one pick the shard.
fn bucket_of(volume: VolumeId) -> usize {
    usize::from(volume.0[7]) % BUCKETS.get()
}

fn is_set(bits: &[u8], bit: usize) -> bool {
    bits.get(bit / 8).is_some_and(|byte| byte >> (bit % 8) & 1 == 1)
}

fn hint(hash: &Hash) -> [u8; 4] {
    let start = u32::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"));
    (start & HINT_MASK.get() as u32).to_le_bytes()
}

/// BLAKE3 of each bucket's records, in the order of their ids.
fn hash_buckets<'a>(shard: impl Iterator<Item = (VolumeId, &'a Row)>) -> Vec<Hash> {
    let mut rows: Vec<_> = shard.collect();
    rows.sort_unstable_by_key(|&(volume, _)| (bucket_of(volume), u128::from_be_bytes(volume.0)));
    let (mut rest, mut encoding) = (&rows[..], Vec::new());
    let hash = |bucket| {
        let held = rest.iter().take_while(|&&(volume, _)| bucket_of(volume) == bucket).count();
        encoding.clear();
        wire::PEER_LINK.encode_into(&rest[..held], &mut encoding);
        rest = &rest[held..];
        Hash(blake3::hash(&encoding).into())
    };
    (0..BUCKETS.get()).map(hash).collect()
}

fn hash_of_kept(hashes: &[Hash], replaced: &[u8]) -> Hash {
    let kept = hashes.iter().enumerate().filter(|&(bucket, _)| !is_set(replaced, bucket));
    let kept: Vec<u8> = kept.flat_map(|(_, hash)| hash.0).collect();
    Hash(blake3::derive_key("tallyguard kept records", &kept))
}
