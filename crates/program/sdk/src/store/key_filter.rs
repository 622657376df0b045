//! A Bloom filter of a table's keys. In a large volume most reads are for other keys, and a search of the table
//! would miss the processor's cache a dozen times to learn that.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const KEYS_A_WORD: usize = 6;
const MOST_WORDS: usize = 1 << 16;

/// A table's snapshots share it. It only gains keys, so it has all of theirs.
#[derive(Clone)]
pub(super) struct KeyFilter(Arc<FilterWords>);

struct FilterWords(Box<[AtomicU64]>);

impl KeyFilter {
    /// For about so many keys. With more it only rules out fewer.
    pub fn new(keys: usize) -> Self {
        let words = (keys / KEYS_A_WORD).next_power_of_two().min(MOST_WORDS);
        Self(Arc::new(FilterWords((0..words).map(|_| AtomicU64::new(0)).collect())))
    }

    fn bits_of(&self, key: &[u8]) -> (&AtomicU64, u64) {
        let (hash, words) = (foldhash::quality::FixedState::default().hash_one(key), &self.0.0);
        let bits = [40, 46, 52, 58].iter().fold(0, |bits, shift| bits | 1 << (hash >> shift & 63));
        (&words[hash as usize & (words.len() - 1)], bits)
    }

    pub fn add(&self, key: &[u8]) {
        let (word, bits) = self.bits_of(key);
        word.fetch_or(bits, Relaxed);
    }

    /// True only if the key was never added.
    pub fn rules_out(&self, key: &[u8]) -> bool {
        let (word, bits) = self.bits_of(key);
        word.load(Relaxed) & bits != bits
    }
}

impl Drop for FilterWords {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|word| *word.get_mut() = 0);
        zeroize::optimization_barrier(&*self.0);
    }
}
