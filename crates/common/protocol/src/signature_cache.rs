//! Each thread remembers the good signatures that it saw last.
//!
//! Three of the five signatures in a token are on its machine's enrolment and its signing key's
//! delegation, which thousands of launches share. A signature that was good once is good for ever.
//! Whether its signer is still trusted is decided elsewhere, at every use.

use crate::ids::{Hash, PublicKey, Signature};
use std::cell::RefCell;
use std::collections::HashSet;

/// Two generations of this size take about two megabytes.
const GENERATION: usize = 1 << 14;

/// An entry that is used moves to the newer generation, so a flood of others cannot push it out.
#[derive(Default)]
struct SignatureCache {
    newer: HashSet<blake3::Hash>,
    older: HashSet<blake3::Hash>,
}

impl SignatureCache {
    fn check(&mut self, entry: blake3::Hash, verify: impl FnOnce() -> bool) -> bool {
        let is_good = self.newer.contains(&entry) || self.older.contains(&entry) || verify();
        if is_good && self.newer.insert(entry) && self.newer.len() == GENERATION {
            self.older = std::mem::take(&mut self.newer);
        }
        is_good
    }
}

/// Whether `key` made `signature` on `hash`. It calls `verify` unless it remembers that it did.
pub(crate) fn check(
    key: &PublicKey,
    hash: &Hash,
    signature: &Signature,
    verify: impl FnOnce() -> bool,
) -> bool {
    thread_local!(static CACHE: RefCell<SignatureCache> = RefCell::default());
    let entry =
        blake3::Hasher::new().update(&key.0).update(&hash.0).update(&signature.0).finalize();
    CACHE.with_borrow_mut(|cache| cache.check(entry, verify))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::{Secret, SigningKey};

    #[test]
    fn a_remembered_signature_vouches_for_no_other_key_hash_or_signature() {
        let [key, other] = [1, 2].map(|seed| SigningKey::new(&Secret::from_bytes([seed; 32])));
        let (hash, signature) = (Hash([3; 32]), key.sign(&Hash([3; 32])));
        for _ in 0..2 {
            assert!(key.public().signed(&hash, &signature));
            assert!(!other.public().signed(&hash, &signature));
            assert!(!key.public().signed(&Hash([4; 32]), &signature));
            assert!(!key.public().signed(&hash, &other.sign(&hash)));
        }
    }

    #[test]
    fn it_stays_bounded_and_keeps_what_is_in_use() {
        let entry = |number: usize| blake3::hash(&number.to_le_bytes());
        let mut cache = SignatureCache::default();
        cache.check(entry(0), || true);
        for number in 1..5 * GENERATION {
            cache.check(entry(number), || true);
            assert!(cache.check(entry(0), || false));
        }
        assert!(!cache.check(entry(1), || false));
        assert!(cache.newer.len() + cache.older.len() <= 2 * GENERATION);
    }
}
