//! The keys, which `format.md` specifies.

use crate::format::InodeNumber;

pub const VERSION: &[u8] = b"fs/v";
pub const NEXT_INODE: &[u8] = b"fs/n";
pub const ORPHANS: &[u8] = b"fs/o";
pub const TRUNCATED: &[u8] = b"fs/t";

fn of(kind: &[u8], number: InodeNumber, rest: &[u8]) -> Vec<u8> {
    [kind, &number.to_be_bytes(), rest].concat()
}

pub fn inode(number: InodeNumber) -> Vec<u8> {
    of(b"fs/i", number, &[])
}

/// An empty name gives the prefix of all the directory's names.
pub fn name(directory: InodeNumber, name: &[u8]) -> Vec<u8> {
    of(b"fs/d", directory, name)
}

pub fn blocks(number: InodeNumber) -> Vec<u8> {
    of(b"fs/b", number, &[])
}

pub fn block(number: InodeNumber, index: u64) -> Vec<u8> {
    of(b"fs/b", number, &index.to_be_bytes())
}

pub fn orphan(number: InodeNumber) -> Vec<u8> {
    of(ORPHANS, number, &[])
}

pub fn truncated(number: InodeNumber) -> Vec<u8> {
    of(TRUNCATED, number, &[])
}

pub fn record(name: &str) -> Vec<u8> {
    [b"fs/r", name.as_bytes()].concat()
}

/// A block's index, or the inode of an orphan's key or a truncated file's.
pub fn last_number(key: &[u8]) -> Option<u64> {
    key.last_chunk().copied().map(u64::from_be_bytes)
}
