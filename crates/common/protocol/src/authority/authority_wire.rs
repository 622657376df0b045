//! An authority in binary messages and hashes, where its layout is that of release 0.1.
//!
//! That layout has no room for the nonce, and every lineage is a hash of it. So a nonce ends the
//! list of roots, behind a marker that is nobody's key.

use super::Authority;
use crate::ids::{Hash, PublicKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

impl Serialize for Authority {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        let Self { roots, threshold, platform_root, nonce } = self;
        let marked = nonce.iter().flat_map(|nonce| [PublicKey::NOBODY, PublicKey(nonce.0)]);
        let entries: Vec<PublicKey> = roots.iter().copied().chain(marked).collect();
        (entries, threshold, platform_root).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Authority {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Self::deserialize(from);
        }
        let (entries, threshold, platform_root) = <(Vec<PublicKey>, _, _)>::deserialize(from)?;
        let (roots, nonce) = match &entries[..] {
            [roots @ .., PublicKey::NOBODY, nonce] => (roots.to_vec(), Some(Hash(nonce.0))),
            _ => (entries, None),
        };
        Ok(Self { roots, threshold, platform_root, nonce })
    }
}
