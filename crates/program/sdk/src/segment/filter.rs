//! A Bloom filter for one group of blocks, which says of 99 in 100 absent keys that they are absent.
//!
//! It is cut into *shards* of a block each, and a key's bits all lie in one cache line of one shard.

use crate::format::segment_key::SegmentSalt;
use crate::wiped::Wiped;
use siphasher::sip::SipHasher13;

const BITS_A_KEY: usize = 10;
const PROBES: u32 = 6;
const LINE_BYTES: usize = 64;

#[derive(Clone, Copy)]
pub(super) struct FilterHash(u64);

impl FilterHash {
    /// The salt keys it, so nobody can choose keys that a later segment's filter lets through.
    pub fn of(salt: &SegmentSalt, key: &[u8]) -> Self {
        Self(SipHasher13::new_with_key(&std::array::from_fn(|at| salt[at])).hash(key))
    }

    pub fn shard(self, shards: usize) -> usize {
        (((self.0 >> 32) * shards as u64) >> 32) as usize
    }

    /// Each bit's byte and mask.
    fn bits(self, shard_bytes: usize) -> impl Iterator<Item = (usize, u8)> {
        let line = ((u64::from(self.0 as u32) * (shard_bytes / LINE_BYTES) as u64) >> 32) as usize;
        let mixed = self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let bits = (1..=PROBES).map(move |probe| (mixed >> (9 * probe)) as usize % 512);
        bits.map(move |bit| (line * LINE_BYTES + bit / 8, 1 << (bit % 8)))
    }

    /// False only if the key is surely absent.
    pub fn may_be_in(self, shard: &[u8]) -> bool {
        self.bits(shard.len()).all(|(at, mask)| shard.get(at).is_none_or(|it| it & mask != 0))
    }
}

/// The shards for these keys, each of at most about `block` bytes.
pub(super) fn build(hashes: &[FilterHash], block: usize) -> Vec<Wiped> {
    let lines = (hashes.len() * BITS_A_KEY).div_ceil(8 * LINE_BYTES);
    let count = lines.div_ceil(block.div_ceil(LINE_BYTES));
    let bytes = lines.div_ceil(count) * LINE_BYTES;
    let mut shards = vec![Wiped(vec![0; bytes]); count];
    for hash in hashes {
        let shard = &mut shards[hash.shard(count)];
        hash.bits(bytes).for_each(|(at, mask)| shard[at] |= mask);
    }
    shards
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_every_key_and_lets_few_others_through() {
        let hash = |key: u32| FilterHash::of(&[7; 32], &key.to_be_bytes());
        let shards = build(&Vec::from_iter((0..14_000).map(hash)), 4096);
        assert!(shards.len() > 1 && shards.iter().all(|shard| shard.len() <= 4096));
        let passes = |key: &u32| hash(*key).may_be_in(&shards[hash(*key).shard(shards.len())]);
        assert!((0..14_000).all(|key| passes(&key)));
        let strangers = (14_000..114_000).filter(passes).count();
        assert!(strangers < 1300, "{strangers}");
    }
}
