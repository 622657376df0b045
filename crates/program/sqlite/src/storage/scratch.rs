//! Journals and temporary files. They live in memory, and only for as long as they are open.
//!
//! No journal needs to outlive its connection, since a commit reaches the volume whole or not at all.

use super::block::{BLOCK, PlainBlock, blocks_in, pieces};
use tallyguard_sdk::Error;
use tallyguard_sdk::limits::MAX_LIVE;

/// Enough to sort or journal the largest database, and a bound on a runaway query.
const MAX_SCRATCH: usize = 4 * MAX_LIVE;

#[derive(Default)]
pub struct Scratch {
    blocks: Vec<PlainBlock>,
    length: u64,
}

impl Scratch {
    pub fn length(&self) -> u64 {
        self.length
    }

    /// Bytes past the end read as zeros.
    pub fn read(&self, offset: u64, buffer: &mut [u8]) {
        for piece in pieces(offset, buffer.len()) {
            let part = &mut buffer[piece.in_buffer];
            match self.blocks.get(piece.index as usize) {
                Some(block) => part.copy_from_slice(&block[piece.in_block]),
                None => part.fill(0),
            }
        }
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        self.resize(self.length.max(offset + bytes.len() as u64))?;
        for piece in pieces(offset, bytes.len()) {
            self.blocks[piece.index as usize][piece.in_block]
                .copy_from_slice(&bytes[piece.in_buffer]);
        }
        Ok(())
    }

    pub fn resize(&mut self, length: u64) -> Result<(), Error> {
        if length > MAX_SCRATCH as u64 {
            let (what, found, limit) = ("temporary file", length as usize, MAX_SCRATCH);
            return Err(Error::TooLarge { what, found, limit });
        }
        self.blocks.resize_with(blocks_in(length) as usize, PlainBlock::zeroed);
        if let Some(cut) = self.blocks.get_mut(length as usize / BLOCK)
            && length < self.length
        {
            cut[length as usize % BLOCK..].fill(0);
        }
        self.length = length;
        Ok(())
    }
}
