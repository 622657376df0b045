//! Reads the files of versions 2 and 3, whose digests are keyed hashes of plaintext.

use super::Keys;
use super::record::OpenedRecord;
use tallyguard_layout::labelled;
use tallyguard_protocol::ids::{Digest, Hash};
use tallyguard_protocol::keys::Secret;

const HAS_CHECKPOINT_HASH: u8 = 1;
/// Version 2 never sets this.
const HAS_ACKED: u8 = 2;

/// Follows the plaintext of one log or one checkpoint.
#[derive(Clone)]
pub(super) struct Version3 {
    chain: Secret,
    tip: Digest,
    checkpoint: blake3::Hasher,
}

impl Version3 {
    /// `digest` is in the file's header.
    pub fn new(keys: &Keys, digest: Digest) -> Self {
        let mut checkpoint = blake3::Hasher::new_derive_key("tallyguard checkpoint fingerprint");
        checkpoint.update(&digest.0);
        Self { chain: keys.chain.clone(), tip: digest, checkpoint }
    }

    /// Each block of entries is hashed apart, so that the cuts between them count too.
    pub fn add_to_checkpoint(&mut self, block: &[u8]) {
        if !block.is_empty() {
            self.checkpoint.update(blake3::hash(block).as_bytes());
        }
    }

    /// It would confirm a guess of the whole state, so it must never be written in the clear.
    pub fn checkpoint_hash(&self) -> Hash {
        Hash(self.checkpoint.finalize().into())
    }

    /// Parses a log's next record, from its end.
    pub fn record<'a>(&mut self, plaintext: &'a [u8]) -> Option<OpenedRecord<'a>> {
        let (rest, counter) = plaintext.split_last_chunk()?;
        let (flags, rest) = rest.split_last()?;
        let (rest, acked) = split_last_if(flags & HAS_ACKED != 0, rest)?;
        let (entries, checkpoint_hash) = split_last_if(flags & HAS_CHECKPOINT_HASH != 0, rest)?;
        let mut hasher = blake3::Hasher::new_keyed(self.chain.expose());
        let hash = hasher.update(&self.tip.0).update(plaintext).finalize();
        self.tip = labelled(u64::from_le_bytes(*counter), hash);
        (flags & !(HAS_ACKED | HAS_CHECKPOINT_HASH) == 0).then_some(OpenedRecord {
            digest: self.tip,
            acked: acked.map(u64::from_le_bytes),
            entries,
            checkpoint_hash: checkpoint_hash.map(Hash),
            lists: None,
        })
    }
}

fn split_last_if<const N: usize>(present: bool, bytes: &[u8]) -> Option<(&[u8], Option<[u8; N]>)> {
    if !present {
        return Some((bytes, None));
    }
    bytes.split_last_chunk().map(|(rest, field)| (rest, Some(*field)))
}
