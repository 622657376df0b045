//! Writing whole blocks straight to the disk. Nothing reads them back, so caching them is a waste.

use rustix::fs::{OFlags, fcntl_setfl};
use std::fs::File;

/// Frames fill whole blocks, so a torn write cannot damage one that was synced before it.
pub const BLOCK: usize = 4096;

/// A file system that has no direct I/O refuses, and the file then works as before.
pub fn bypass_page_cache(file: &File) {
    fcntl_setfl(file, OFlags::DIRECT).ok();
}

/// Zeroed memory that starts on a block boundary, as direct I/O needs. It can be used again.
#[derive(Default)]
pub struct Blocks(Vec<u8>);

impl Blocks {
    pub fn zeroed(&mut self, length: usize) -> &mut [u8] {
        self.0.clear();
        self.0.resize(length + BLOCK, 0);
        let start = self.0.as_ptr().align_offset(BLOCK);
        &mut self.0[start..start + length]
    }
}
