//! Plaintext that is erased when it is dropped.

use std::ops::{Deref, DerefMut};

const CACHE_LINE: usize = 64;
/// A page of the table, or a usual index.
const MOST_WARMED_BYTES: usize = 6 << 10;

/// Like `Zeroizing<Vec<u8>>`, which stores a byte at a time: too slow for a whole volume.
#[derive(Clone, Default)]
pub(crate) struct Wiped(pub Vec<u8>);

impl Wiped {
    /// For appending `more` bytes. It never lets the allocator move, and so leak, the data.
    pub fn with_room(&mut self, more: usize) -> &mut Vec<u8> {
        if self.len() + more > self.capacity() {
            let mut moved = Vec::with_capacity((self.len() + more).max(2 * self.capacity()));
            moved.extend_from_slice(self);
            *self = Self(moved);
        }
        self
    }

    /// For a search, which would miss the processor's cache once for each step, in turn. These loads miss it all at once.
    pub fn warm(&self) {
        if self.len() <= MOST_WARMED_BYTES {
            std::hint::black_box(self.iter().step_by(CACHE_LINE).fold(0, |all, it| all | it));
        }
    }

    /// Holds a copy of `bytes` from now on.
    pub fn set_to(&mut self, bytes: &[u8]) {
        self.fill(0);
        self.clear();
        self.with_room(bytes.len()).extend_from_slice(bytes);
    }
}

impl Drop for Wiped {
    fn drop(&mut self) {
        self.0.fill(0);
        zeroize::optimization_barrier(self.0.as_slice());
    }
}

impl Deref for Wiped {
    type Target = Vec<u8>;

    fn deref(&self) -> &Vec<u8> {
        &self.0
    }
}

impl DerefMut for Wiped {
    fn deref_mut(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }
}
