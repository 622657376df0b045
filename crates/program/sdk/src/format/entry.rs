//! A key and its value, laid out the same in memory, in logs and in checkpoints:
//! `key length: u16, value length: u32, key, value`, little-endian.

use crate::wiped::Wiped;
use std::cmp::Ordering;

pub(crate) const HEADER_LEN: usize = 6;
/// In place of a value's length.
const DELETED: u32 = u32::MAX;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct KeyChange<'a> {
    pub key: &'a [u8],
    /// None deletes the key.
    pub value: Option<&'a [u8]>,
}

impl<'a> KeyChange<'a> {
    /// What it counts toward the volume's limit.
    pub fn live_len(&self) -> usize {
        self.value.map_or(0, |value| self.key.len() + value.len())
    }

    pub fn encoded_len(&self) -> usize {
        HEADER_LEN + self.key.len() + self.value.map_or(0, <[u8]>::len)
    }

    /// Its encoding, in pieces. The key and value must be within the limits.
    fn with_pieces(&self, mut take: impl FnMut(&[u8])) {
        take(&(self.key.len() as u16).to_le_bytes());
        take(&self.value.map_or(DELETED, |value| value.len() as u32).to_le_bytes());
        take(self.key);
        take(self.value.unwrap_or_default());
    }

    pub fn append_to(&self, out: &mut Vec<u8>) {
        self.with_pieces(|piece| out.extend_from_slice(piece));
    }

    pub fn encoded(&self) -> Wiped {
        let mut bytes = Wiped(Vec::with_capacity(self.encoded_len()));
        self.append_to(&mut bytes);
        bytes
    }

    /// Fills the first [`Self::encoded_len`] bytes of `out`.
    pub fn write_over(&self, out: &mut [u8]) {
        let mut at = 0;
        self.with_pieces(|piece| {
            out[at..at + piece.len()].copy_from_slice(piece);
            at += piece.len();
        });
    }

    fn read(input: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (key_len, rest) = input.split_first_chunk()?;
        let (value_len, rest) = rest.split_first_chunk()?;
        let (key, rest) = rest.split_at_checked(u16::from_le_bytes(*key_len).into())?;
        match u32::from_le_bytes(*value_len) {
            DELETED => Some((Self { key, value: None }, rest)),
            length => {
                let (value, rest) = rest.split_at_checked(length as usize)?;
                Some((Self { key, value: Some(value) }, rest))
            }
        }
    }
}

/// The entries at the start of some bytes. It holds what it has not read.
pub(crate) struct Entries<'a>(pub &'a [u8]);

impl<'a> Iterator for Entries<'a> {
    type Item = KeyChange<'a>;

    fn next(&mut self) -> Option<KeyChange<'a>> {
        let (entry, rest) = KeyChange::read(self.0)?;
        self.0 = rest;
        Some(entry)
    }
}

/// The entries of `stored` as they are after `changes`, deletions included. Each must be in the order of its keys.
pub(crate) fn overlay<'a>(
    stored: impl Iterator<Item = KeyChange<'a>>,
    changes: impl Iterator<Item = KeyChange<'a>>,
) -> impl Iterator<Item = KeyChange<'a>> {
    let (mut stored, mut changes) = (stored.peekable(), changes.peekable());
    std::iter::from_fn(move || match (stored.peek(), changes.peek()) {
        (Some(old), Some(new)) => match old.key.cmp(new.key) {
            Ordering::Less => stored.next(),
            Ordering::Equal => stored.next().and(changes.next()),
            Ordering::Greater => changes.next(),
        },
        _ => stored.next().or_else(|| changes.next()),
    })
}
