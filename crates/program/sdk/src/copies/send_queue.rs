//! The appends that one link has yet to deliver.
//!
//! Only a window of them is sent ahead of the store's disk. So the store can always read its socket, and a
//! beat never waits behind a sync.

use crate::disk::FileName;
use std::collections::VecDeque;
use tallyguard_copies::{FilePiece, MAX_UNTAKEN};
use tallyguard_protocol::planted::Size;

const WINDOW: Size = Size { usual: MAX_UNTAKEN / 2, shrunk: 2 << 10 };

/// About the memory that a piece takes, so that a limit on bytes also bounds the number of small ones.
pub(super) fn weight_of(piece: &FilePiece) -> usize {
    piece.bytes.len() + size_of::<FilePiece>()
}

#[derive(Default)]
pub(super) struct SendQueue {
    unsent: VecDeque<FilePiece>,
    untaken: VecDeque<UntakenPiece>,
    untaken_weight: usize,
    /// Of both kinds.
    pub weight: usize,
}

struct UntakenPiece {
    file: FileName,
    end: u64,
    weight: usize,
}

impl SendQueue {
    pub fn push(&mut self, piece: FilePiece) {
        self.weight += weight_of(&piece);
        // Left to itself it would start with four, which a store that keeps up never needs.
        self.unsent.reserve_exact(usize::from(self.unsent.capacity() == 0));
        self.unsent.push_back(piece);
    }

    pub fn next_to_send(&mut self) -> Option<FilePiece> {
        let piece = self.unsent.pop_front_if(|_| self.untaken_weight < WINDOW.get())?;
        let (end, weight) = (piece.offset + piece.bytes.len() as u64, weight_of(&piece));
        self.untaken.push_back(UntakenPiece { file: piece.file, end, weight });
        self.untaken_weight += weight;
        Some(piece)
    }

    pub fn note_taken(&mut self, file: FileName, end: u64) {
        let at = self.untaken.iter().position(|piece| (piece.file, piece.end) == (file, end));
        if let Some(taken) = at.and_then(|at| self.untaken.remove(at)) {
            self.untaken_weight -= taken.weight;
            self.weight -= taken.weight;
        }
    }

    /// Sends no more of a file that was given up.
    pub fn forget(&mut self, file: FileName) {
        let forgotten = self.unsent.iter().filter(|piece| piece.file == file);
        self.weight -= forgotten.map(weight_of).sum::<usize>();
        self.unsent.retain(|piece| piece.file != file);
    }
}
