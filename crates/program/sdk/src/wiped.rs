//! Plaintext that is erased when it is dropped.

use std::ops::{Deref, DerefMut};

/// Like `Zeroizing<Vec<u8>>`, which stores a byte at a time: too slow for a whole volume.
#[derive(Clone, Default)]
pub(crate) struct Wiped(pub Vec<u8>);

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
