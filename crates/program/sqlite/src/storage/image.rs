//! What a serialized database says of itself, since any SQLite may have it before it comes back.
//!
//! The stamp is not enough there. A commit to a file overwrites it, and one to a database in memory
//! leaves it as it was. So an image has two more marks in its header, which no stored database has.

use super::stamp::{self, WriterStamp};
use std::ops::Range;

type FileHeader = [u8; 100];

/// The suggested size of the cache, which outlasts commits, backups and `VACUUM`. SQLite ignores its
/// sign, and never makes it negative. An image has `-(MARKED + 2 * size + has_short_floats)` there.
const CACHE_SIZE: Range<usize> = 48..52;
/// With no size of the program's, that suggests about as many pages as SQLite's default.
const MARKED: i32 = 512;
/// Reserved bytes. They have a digest of all from the stamp on, without which that vouches for no index.
const DIGEST: Range<usize> = 72..88;

/// Marks the bytes of a database that has this stamp.
pub fn mark(image: &mut [u8], stamp: WriterStamp) {
    let Some((header, body)) = image.split_first_chunk_mut() else { return };
    let size = cache_size(header).saturating_abs().min(i32::MAX / 2 - MARKED);
    let marked = -(MARKED + 2 * size + i32::from(stamp.has_short_floats));
    header[CACHE_SIZE].copy_from_slice(&marked.to_be_bytes());
    header[stamp::OFFSET..].copy_from_slice(&stamp.to_bytes());
    let digest = digest(header, body);
    header[DIGEST].copy_from_slice(&digest[..DIGEST.len()]);
}

/// Takes any marks off an image, and gives the stamp that it is to be stored with.
pub fn unmark(image: &mut [u8]) -> WriterStamp {
    let mut stamp = WriterStamp::of(image);
    let Some((header, body)) = image.split_first_chunk_mut() else { return stamp };
    stamp.is_checked = stamp.is_checked && digest(header, body).starts_with(&header[DIGEST]);
    header[DIGEST].fill(0);
    if cache_size(header) <= -MARKED {
        let marked = -MARKED - cache_size(header);
        stamp.has_short_floats = marked % 2 == 1;
        header[CACHE_SIZE].copy_from_slice(&(marked / 2).to_be_bytes());
    }
    stamp
}

fn cache_size(header: &FileHeader) -> i32 {
    i32::from_be_bytes(header[CACHE_SIZE].try_into().expect("it has four bytes"))
}

fn digest(header: &FileHeader, body: &[u8]) -> [u8; 32] {
    blake3::Hasher::new().update(&header[stamp::OFFSET..]).update(body).finalize().into()
}
