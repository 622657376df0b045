//! The keyed hash chain whose tip the mesh keeps.
//!
//! A digest is its record's counter and then 24 bytes of hash. A claim moves the mesh's counter
//! but not its digest, so the digest has to say by itself where on the disk to look.

use super::Keys;
use tallyguard_protocol::ids::Digest;

const COUNTER_LEN: usize = size_of::<u64>();

/// The counter of the last write that `digest` covers: 0 for an empty volume.
pub(crate) fn counter_of(digest: Digest) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|at| digest.0[at]))
}

/// A record's plaintext is its entries and then the counter of its last write.
pub(crate) fn end_record(record: &mut Vec<u8>, counter: u64) {
    record.extend_from_slice(&counter.to_le_bytes());
}

/// A record's entries and counter.
pub(crate) fn split_record(record: &[u8]) -> Option<(&[u8], u64)> {
    let (entries, counter) = record.split_last_chunk::<COUNTER_LEN>()?;
    Some((entries, u64::from_le_bytes(*counter)))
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
