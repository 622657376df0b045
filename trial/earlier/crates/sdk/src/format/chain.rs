//! The keyed hash chain whose tip the mesh keeps.
//!
//! A digest is its record's counter and then 24 bytes of hash. A claim moves the mesh's counter
//! but not its digest, so the digest has to say by itself where on the disk to look.
//!
//! The chain covers checkpoints too, by their hashes. Sealing alone would not do: a release
//! that has since been retired once held the sealing key, and could seal any state.

use super::Keys;
use tallyguard_protocol::ids::{Digest, Hash};

const COUNTER_LEN: usize = size_of::<u64>();

/// The counter of the last write that `digest` covers: 0 for an empty volume.
pub(crate) fn counter_of(digest: Digest) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|at| digest.0[at]))
}

/// The digest that names write `counter` by `hash`.
pub(crate) fn labelled(counter: u64, hash: blake3::Hash) -> Digest {
    let mut digest = *hash.as_bytes();
    digest[..COUNTER_LEN].copy_from_slice(&counter.to_le_bytes());
    Digest(digest)
}

/// What follows a record's entries.
pub(crate) struct Trailer {
    /// Of the checkpoint that this record's log starts from.
    pub checkpoint_hash: Option<Hash>,
    /// The last of this instance's writes that had been acked when the record was sealed.
    pub acked: Option<u64>,
    /// Of the record's last write.
    pub counter: u64,
}

const HAS_CHECKPOINT_HASH: u8 = 1;
/// Version 2 of the format never sets this.
const HAS_ACKED: u8 = 2;

impl Trailer {
    /// Its length when there is no checkpoint hash.
    pub const USUAL_LEN: usize = 1 + 2 * COUNTER_LEN;

    pub fn append_to(&self, record: &mut Vec<u8>) {
        record.extend(self.checkpoint_hash.iter().flat_map(|hash| hash.0));
        record.extend(self.acked.iter().flat_map(|acked| acked.to_le_bytes()));
        let flags = self.checkpoint_hash.map_or(0, |_| HAS_CHECKPOINT_HASH);
        record.push(flags | self.acked.map_or(0, |_| HAS_ACKED));
        record.extend_from_slice(&self.counter.to_le_bytes());
    }

    /// A record's entries and trailer.
    pub fn split_off(record: &[u8]) -> Option<(&[u8], Self)> {
        let (rest, counter) = record.split_last_chunk()?;
        let (flags, rest) = rest.split_last()?;
        let (rest, acked) = split_last_if(flags & HAS_ACKED != 0, rest)?;
        let (entries, checkpoint_hash) = split_last_if(flags & HAS_CHECKPOINT_HASH != 0, rest)?;
        let trailer = Self {
            checkpoint_hash: checkpoint_hash.map(Hash),
            acked: acked.map(u64::from_le_bytes),
            counter: u64::from_le_bytes(*counter),
        };
        (flags & !(HAS_ACKED | HAS_CHECKPOINT_HASH) == 0).then_some((entries, trailer))
    }
}

fn split_last_if<const N: usize>(present: bool, bytes: &[u8]) -> Option<(&[u8], Option<[u8; N]>)> {
    if !present {
        return Some((bytes, None));
    }
    bytes.split_last_chunk().map(|(rest, field)| (rest, Some(*field)))
}

/// Hashes a checkpoint: the digest whose state it holds, and then its blocks.
pub(crate) struct CheckpointHasher(blake3::Hasher);

impl CheckpointHasher {
    pub fn new(digest: Digest) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("tallyguard checkpoint fingerprint");
        hasher.update(&digest.0);
        Self(hasher)
    }

    /// Each block is hashed apart, so that the cuts between them count too.
    pub fn add(&mut self, block: &[u8]) {
        self.0.update(blake3::hash(block).as_bytes());
    }

    pub fn finish(&self) -> Hash {
        Hash(self.0.finalize().into())
    }
}

impl Keys {
    /// The digest after `record`, whose last write is `counter`.
    pub fn extend(&self, before: Digest, counter: u64, record: &[u8]) -> Digest {
        let mut hasher = blake3::Hasher::new_keyed(self.chain.expose());
        labelled(counter, hasher.update(&before.0).update(record).finalize())
    }
}
