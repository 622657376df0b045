//! The keyed hash chain whose tip the mesh keeps.
//!
//! A digest is its record's counter and then 24 bytes of hash. A claim moves the mesh's counter
//! but not its digest, so the digest has to say by itself where on the disk to look.
//!
//! The chain covers checkpoints too, by their fingerprints. Sealing alone would not do: a release
//! that has since been retired once held the sealing key, and could seal any state.

use super::Keys;
use tallyguard_protocol::ids::{Digest, Hash};

const COUNTER_LEN: usize = size_of::<u64>();

/// The counter of the last write that `digest` covers: 0 for an empty volume.
pub(crate) fn counter_of(digest: Digest) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|at| digest.0[at]))
}

/// What follows a record's entries.
pub(crate) struct Trailer {
    /// Of the checkpoint that this record's log starts from.
    pub fingerprint: Option<Hash>,
    /// Of the record's last write.
    pub counter: u64,
}

impl Trailer {
    /// Its length when there is no fingerprint.
    pub const SHORT_LEN: usize = 1 + COUNTER_LEN;

    pub fn append_to(&self, record: &mut Vec<u8>) {
        record.extend(self.fingerprint.iter().flat_map(|hash| hash.0));
        record.push(self.fingerprint.is_some().into());
        record.extend_from_slice(&self.counter.to_le_bytes());
    }

    /// A record's entries and trailer.
    pub fn split_off(record: &[u8]) -> Option<(&[u8], Self)> {
        let (rest, counter) = record.split_last_chunk()?;
        let (entries, fingerprint) = match rest.split_last()? {
            (0, entries) => (entries, None),
            (1, rest) => rest.split_last_chunk().map(|(it, hash)| (it, Some(Hash(*hash))))?,
            _ => return None,
        };
        Some((entries, Self { fingerprint, counter: u64::from_le_bytes(*counter) }))
    }
}

/// Hashes a checkpoint: the digest whose state it holds, and then its blocks.
pub(crate) struct Fingerprint(blake3::Hasher);

impl Fingerprint {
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
        let mut digest = *hasher.update(&before.0).update(record).finalize().as_bytes();
        digest[..COUNTER_LEN].copy_from_slice(&counter.to_le_bytes());
        Digest(digest)
    }
}
