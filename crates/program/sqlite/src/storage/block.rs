//! The unit in which files are buffered and stored.

use std::ops::{Deref, DerefMut, Range};

/// SQLite's default page size. Any other page size works too.
pub const BLOCK: usize = 4096;

/// A block of plaintext, which is erased when it is dropped.
#[derive(Clone)]
pub struct PlainBlock(Box<[u8]>);

impl PlainBlock {
    pub fn zeroed() -> Self {
        Self(vec![0; BLOCK].into())
    }

    pub fn copy_of(bytes: &[u8]) -> Self {
        assert_eq!(bytes.len(), BLOCK);
        Self(bytes.into())
    }

    pub fn unless_zero(bytes: &[u8]) -> Option<Self> {
        (!is_zero(bytes)).then(|| Self::copy_of(bytes))
    }

    /// Whoever takes them must erase them.
    pub fn into_bytes(mut self) -> Vec<u8> {
        std::mem::take(&mut self.0).into()
    }
}

impl Drop for PlainBlock {
    fn drop(&mut self) {
        self.0.fill(0);
        zeroize::optimization_barrier(&*self.0);
    }
}

impl Deref for PlainBlock {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl DerefMut for PlainBlock {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

/// The part of a read or a write that falls in one block.
pub struct BlockRange {
    pub index: u64,
    pub in_block: Range<usize>,
    pub in_buffer: Range<usize>,
}

/// Cuts `length` bytes at `offset` along the blocks' boundaries.
pub fn pieces(offset: u64, length: usize) -> impl Iterator<Item = BlockRange> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let at = offset + done as u64;
        let start = (at % BLOCK as u64) as usize;
        let taken = (BLOCK - start).min(length - done);
        let in_buffer = done..done + taken;
        done += taken;
        (taken > 0).then(|| BlockRange {
            index: at / BLOCK as u64,
            in_block: start..start + taken,
            in_buffer,
        })
    })
}

/// How many blocks a file of `length` bytes reaches into.
pub fn blocks_in(length: u64) -> u64 {
    length.div_ceil(BLOCK as u64)
}

pub fn is_zero(bytes: &[u8]) -> bool {
    bytes == &[0; BLOCK][..bytes.len()]
}
