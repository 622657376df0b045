//! A file's bytes, as blocks. Within a file's last block, all that lies past its end is zero.

use crate::change::{FileCall, FileResult, require};
use crate::format::{BLOCK, InodeKind, InodeNumber};
use crate::keys;
use fuser::Errno;
use std::ops::Range;

const MAX_SIZE: u64 = i64::MAX as u64;

/// Each block that these bytes of a file touch, with the part of it that they cover.
fn pieces(bytes: Range<u64>) -> impl Iterator<Item = (u64, Range<usize>)> {
    let block = BLOCK as u64;
    let indexes =
        if bytes.is_empty() { 0..0 } else { bytes.start / block..bytes.end.div_ceil(block) };
    indexes.map(move |index| {
        let within = |at: u64| at.saturating_sub(index * block).min(block) as usize;
        (index, within(bytes.start)..within(bytes.end))
    })
}

pub(crate) fn end_of(offset: u64, length: u64) -> FileResult<u64> {
    Ok(offset.checked_add(length).filter(|&end| end <= MAX_SIZE).ok_or(Errno::EFBIG)?)
}

impl FileCall<'_> {
    pub fn size_of_file(&self, number: InodeNumber) -> FileResult<u64> {
        let inode = self.inode(number)?;
        require(!inode.kind.is_directory(), Errno::EISDIR)?;
        require(matches!(inode.kind, InodeKind::File | InodeKind::Link), Errno::EINVAL)?;
        Ok(inode.size)
    }

    pub fn read(self, number: InodeNumber, offset: u64, length: usize) -> FileResult<Vec<u8>> {
        let end = self.size_of_file(number)?.min(offset.saturating_add(length as u64));
        let keys = Vec::from_iter(pieces(offset..end).map(|(index, _)| keys::block(number, index)));
        let (length, skipped) = (end.saturating_sub(offset) as usize, offset as usize % BLOCK);
        let copy = |bytes: &mut Vec<u8>, at: usize, block: &[u8]| {
            let to = &mut bytes[(at * BLOCK).saturating_sub(skipped)..];
            let from = block.get(if at == 0 { skipped } else { 0 }..).unwrap_or_default();
            let length = to.len().min(from.len());
            to[..length].copy_from_slice(&from[..length]);
        };
        Ok(self.before.fetch(&keys, || vec![0; length], copy)?)
    }

    pub fn write(&mut self, number: InodeNumber, offset: u64, mut data: &[u8]) -> FileResult<()> {
        let (size, end) = (self.size_of_file(number)?, end_of(offset, data.len() as u64)?);
        if data.is_empty() {
            return Ok(());
        }
        self.growth += data.len() as i64;
        for (index, part) in pieces(offset..end) {
            let (key, is_new) = (keys::block(number, index), index * BLOCK as u64 >= size);
            let mut block = match is_new || part.len() == BLOCK {
                true => Vec::with_capacity(part.end),
                false => self.block(&key)?,
            };
            block.resize(block.len().max(part.end), 0);
            let piece = data.split_off(..part.len()).expect("the pieces add up to the data");
            block[part].copy_from_slice(piece);
            match without_last_zeros(block) {
                None if is_new => {}
                block => drop(self.writes.insert(key, block)),
            }
        }
        self.edit(number, |it| (it.size, it.modified) = (size.max(end), it.changed)).map(drop)
    }

    /// If it shrinks, the caller must trim it before it gives up the turn.
    pub fn resize(&mut self, number: InodeNumber, size: u64) -> FileResult<()> {
        let former_size = self.size_of_file(number)?;
        if end_of(size, 0)? < former_size {
            let end = self.end_of_blocks(number, former_size);
            self.put(keys::truncated(number), &end);
            let (key, kept) = (keys::block(number, size / BLOCK as u64), size as usize % BLOCK);
            if kept > 0 {
                let mut last = self.block(&key)?;
                last.truncate(kept);
                self.writes.insert(key, without_last_zeros(last));
            }
        }
        self.edit(number, |it| (it.size, it.modified) = (size, it.changed)).map(drop)
    }

    fn block(&self, key: &[u8]) -> FileResult<Vec<u8>> {
        self.with(key, |block| block.unwrap_or_default().to_vec())
    }
}

fn without_last_zeros(mut block: Vec<u8>) -> Option<Vec<u8>> {
    // A byte at a time would cost more than all the rest of a write of zeros.
    let zeros = block.as_rchunks::<32>().1.iter().rev().take_while(|it| **it == [0; 32]).count();
    let last = block[..block.len() - 32 * zeros].iter().rposition(|&byte| byte != 0)?;
    block.truncate(last + 1);
    Some(block)
}
