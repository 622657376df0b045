//! Reads a range of one file from one store, a few pieces at a time.

use super::links::{GroupLinks, StoreLinkId};
use crate::disk::FileName;
use bytes::Bytes;
use smallvec::SmallVec;
use std::ops::Range;
use tallyguard_copies::MAX_PIECE;
use tallyguard_protocol::planted::Size;

const PIECE: Size = Size { usual: MAX_PIECE / 2, shrunk: 700 };
const PIECES_AHEAD: usize = 4;

pub(super) struct RangeRead {
    pub link: StoreLinkId,
    file: FileName,
    unasked: Range<u64>,
    asked: SmallVec<[AskedPiece; 1]>,
    bytes: Vec<u8>,
    is_short: bool,
}

struct AskedPiece {
    id: u64,
    length: u32,
    /// It has overtaken an earlier one.
    bytes: Option<Bytes>,
}

impl RangeRead {
    pub fn start(
        link: StoreLinkId,
        file: FileName,
        range: Range<u64>,
        links: &mut GroupLinks,
    ) -> Self {
        let (asked, bytes) = Default::default();
        let mut read = Self { link, file, unasked: range, asked, bytes, is_short: false };
        read.ask(links);
        read
    }

    fn ask(&mut self, links: &mut GroupLinks) {
        while !self.unasked.is_empty() && self.asked.len() < PIECES_AHEAD && !self.is_short {
            let length = (self.unasked.end - self.unasked.start).min(PIECE.get() as u64) as u32;
            let Some(id) = links.read(self.link, self.file, self.unasked.start, length) else {
                return;
            };
            self.unasked.start += u64::from(length);
            self.asked.push(AskedPiece { id, length, bytes: None });
        }
    }

    /// Takes any answer that came on its link, and the bytes too if they are its own.
    pub fn hear(&mut self, id: u64, bytes: &mut Bytes, links: &mut GroupLinks) {
        if let Some(piece) = self.asked.iter_mut().find(|piece| piece.id == id) {
            self.is_short |= bytes.len() != piece.length as usize;
            piece.bytes = Some(std::mem::take(bytes));
        }
        while let Some(next) = self.asked.first_mut().and_then(|piece| piece.bytes.take()) {
            self.asked.remove(0);
            if self.bytes.is_empty() {
                self.bytes = next.into();
            } else {
                self.bytes.extend_from_slice(&next);
            }
        }
        self.ask(links);
    }

    /// Whether the store has given all that it will.
    pub fn has_ended(&self) -> bool {
        self.is_short || self.unasked.is_empty() && self.asked.is_empty()
    }

    /// What has come with no gap. It is not yet checked.
    pub fn so_far(&self) -> &[u8] {
        &self.bytes
    }

    /// None if the store lacked some of them. They are not yet checked.
    pub fn into_bytes(self) -> Option<Vec<u8>> {
        (!self.is_short).then_some(self.bytes)
    }
}
