//! What a volume holds, with a digest that each change keeps up to date.
//!
//! So a boot is judged in a time that does not grow with its volume.

use super::{Key, Tag};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(from = "FxHashMap<Key, Tag>", into = "FxHashMap<Key, Tag>")]
pub struct Content {
    tags: FxHashMap<Key, Tag>,
    digest: Digest,
}

/// The sum of a hash of each key with its tag.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Digest(u64);

impl Digest {
    /// What it is once `key` has gone from one tag to another.
    pub fn after(self, key: Key, old: Option<Tag>, new: Option<Tag>) -> Self {
        let term = |tag: Option<Tag>| tag.map_or(0, |tag| mix(mix(key.into()) ^ tag.0));
        Self(self.0.wrapping_sub(term(old)).wrapping_add(term(new)))
    }
}

/// SplitMix64. Under a linear hash, such as Fx, two keys could swap their values unseen.
fn mix(number: u64) -> u64 {
    let number = number.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let number = (number ^ number >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let number = (number ^ number >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    number ^ number >> 31
}

impl Content {
    pub fn tags(&self) -> &FxHashMap<Key, Tag> {
        &self.tags
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn get(&self, key: Key) -> Option<Tag> {
        self.tags.get(&key).copied()
    }

    pub fn set(&mut self, key: Key, tag: Option<Tag>) {
        let old = match tag {
            Some(tag) => self.tags.insert(key, tag),
            None => self.tags.remove(&key),
        };
        self.digest = self.digest.after(key, old, tag);
    }
}

impl FromIterator<(Key, Tag)> for Content {
    fn from_iter<I: IntoIterator<Item = (Key, Tag)>>(pairs: I) -> Self {
        FxHashMap::from_iter(pairs).into()
    }
}

impl From<FxHashMap<Key, Tag>> for Content {
    fn from(tags: FxHashMap<Key, Tag>) -> Self {
        let add = |sum: Digest, (&key, &tag)| sum.after(key, None, Some(tag));
        Self { digest: tags.iter().fold(Digest::default(), add), tags }
    }
}

impl From<Content> for FxHashMap<Key, Tag> {
    fn from(content: Content) -> Self {
        content.tags
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn each_content_has_a_digest_of_its_own_however_it_came_about() {
        let (mut changed, mut digests) = (Content::default(), BTreeSet::new());
        // Every way to give six keys one of three tags, or none.
        for code in 0..1u64 << 12 {
            let tag_of = |key: Key| (code >> (2 * key) & 3).checked_sub(1).map(Tag);
            (0..6).for_each(|key| changed.set(key, tag_of(key)));
            let fresh: Content = (0..6).filter_map(|key| Some((key, tag_of(key)?))).collect();
            assert_eq!((changed.tags(), changed.digest()), (fresh.tags(), fresh.digest()));
            assert!(digests.insert(fresh.digest().0));
        }
    }
}
