//! The hash chain whose tip the mesh keeps.
//!
//! A digest is its record's counter and then 24 bytes of hash. A claim moves the mesh's counter
//! but not its digest, so the digest has to say by itself where on the disk to look.
//!
//! The hash is of the bytes on the disk, and has no secret. Sealing alone would not do: a release
//! that has since been retired once held the sealing key, and could seal any state.

use crate::FileName;
use tallyguard_protocol::ids::{Digest, VolumeId};

const COUNTER_LEN: usize = size_of::<u64>();

/// The counter of the last write that `digest` covers: 0 for an empty volume.
pub fn counter_of(digest: Digest) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|at| digest.0[at]))
}

/// The digest that names write `counter` by `hash`.
pub fn labelled(counter: u64, hash: blake3::Hash) -> Digest {
    let mut digest = *hash.as_bytes();
    digest[..COUNTER_LEN].copy_from_slice(&counter.to_le_bytes());
    Digest(digest)
}

/// Makes the digests of one log, which hold in no other log and no other volume.
#[derive(Debug, Clone, Copy)]
pub struct LogChain([u8; blake3::KEY_LEN]);

impl LogChain {
    /// Anyone can make it: BLAKE3's key only spares each record the hashing of these two names.
    pub fn new(volume: VolumeId, log: FileName) -> Self {
        let names = [&volume.0[..], &log.counter.to_le_bytes()].concat();
        Self(blake3::derive_key("tallyguard log digest", &names))
    }

    /// The digest of the record whose last write is `counter`. `bytes` are all of the log from the end of
    /// the record `before` to the end of this one. A log's first record so takes the header with it.
    pub fn extend(&self, before: Digest, counter: u64, bytes: &[u8]) -> Digest {
        // A hasher has 2 KB, which every write would copy if this called the function below.
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        labelled(counter, hasher.update(&before.0).update(bytes).finalize())
    }

    /// The same, for bytes that come in pieces.
    pub(crate) fn hasher(&self, before: Digest) -> blake3::Hasher {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&before.0);
        hasher
    }
}
