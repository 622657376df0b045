//! The appends that one link has yet to deliver, and the pieces that they are cut into.
//!
//! Only a window of them is sent ahead of the store's disk. So the store can always read its socket, and a
//! beat never waits behind a sync. The window can take many seconds to cross a slow or crowded network, so on the
//! main link its pieces are small and have beats between them. See `journal/moving-work.md`.

use crate::disk::FileName;
use std::collections::VecDeque;
use tallyguard_copies::{Completes, FilePiece, MAX_PIECE, MAX_UNTAKEN, SMALL_PIECE, ToStore};
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::planted::Size;

const WINDOW: Size = Size { usual: MAX_UNTAKEN / 2, shrunk: 2 << 10 };
/// For a bulk link whose store has taken half as much within a tick.
const LARGE_PIECE: Size = Size { usual: MAX_PIECE, shrunk: 900 };

/// About the memory that a piece takes, so that a limit on bytes also bounds the number of small ones.
pub(super) fn weight_of(piece: &FilePiece) -> usize {
    piece.bytes.len() + size_of::<FilePiece>()
}

/// What an owner says of itself beside its pieces.
#[derive(Clone, Copy)]
pub(super) struct OwnerWord {
    pub acked: Option<Digest>,
    pub is_fit: bool,
}

#[derive(Default)]
pub(super) struct SendQueue {
    /// These may have any length.
    unsent: VecDeque<FilePiece>,
    untaken: VecDeque<UntakenPiece>,
    untaken_weight: usize,
    /// Of both kinds.
    pub weight: usize,
    /// The bytes sent since the last beat among the pieces, or since the store had taken them all.
    since_beat: u32,
    /// The weight that the store has taken in this tick, and in the last.
    pace: [u32; 2],
    /// If the last piece that was taken had more behind it, for how many ticks the next has waited.
    standstill: Option<u16>,
}

struct UntakenPiece {
    file: FileName,
    end: u64,
    weight: usize,
    has_more_behind: bool,
}

impl SendQueue {
    pub fn push(&mut self, piece: FilePiece) {
        self.weight += weight_of(&piece);
        // Left to itself it would start with four, which a store that keeps up never needs.
        self.unsent.reserve_exact(usize::from(self.unsent.capacity() == 0));
        self.unsent.push_back(piece);
    }

    /// Only a main link has beats.
    pub fn next_to_send(&mut self, has_beats: bool, owner: OwnerWord) -> Option<ToStore> {
        if self.unsent.is_empty() || self.untaken_weight >= WINDOW.get() {
            return None;
        }
        if self.untaken.is_empty() {
            self.since_beat = 0;
        }
        if has_beats && self.since_beat as usize >= SMALL_PIECE.get() {
            // An unfit owner sends little ahead, or its beats would wait behind that once it is fit again.
            return owner.is_fit.then(|| {
                self.since_beat = 0;
                ToStore::Beat { acked: owner.acked }
            });
        }
        let is_quick = self.pace.iter().any(|&taken| taken as usize >= LARGE_PIECE.get() / 2);
        let size = if !has_beats && is_quick { LARGE_PIECE } else { SMALL_PIECE };
        let piece = self.cut(size.get())?;
        let (end, weight) = (piece.offset + piece.bytes.len() as u64, weight_of(&piece));
        self.untaken.push_back(UntakenPiece {
            file: piece.file,
            end,
            weight,
            has_more_behind: piece.has_more_behind(),
        });
        self.untaken_weight += weight;
        self.since_beat = self.since_beat.saturating_add(piece.bytes.len() as u32);
        Some(ToStore::Append(FilePiece { acked: owner.acked, ..piece }))
    }

    fn cut(&mut self, size: usize) -> Option<FilePiece> {
        let rest = self.unsent.front_mut()?;
        let length = match rest.bytes.len() {
            // The store would wait for more.
            length if rest.has_more_behind() => length / 2,
            length if length > size => size,
            _ => return self.unsent.pop_front(),
        };
        let bytes = rest.bytes.split_to(length);
        let piece = FilePiece { bytes, completes: Completes::Nothing, ..*rest };
        rest.offset += length as u64;
        self.weight += size_of::<FilePiece>();
        Some(piece)
    }

    pub fn note_taken(&mut self, file: FileName, end: u64) {
        let at = self.untaken.iter().position(|piece| (piece.file, piece.end) == (file, end));
        if let Some(taken) = at.and_then(|at| self.untaken.remove(at)) {
            self.untaken_weight -= taken.weight;
            self.weight -= taken.weight;
            self.standstill = taken.has_more_behind.then_some(0);
            self.pace[0] = self.pace[0].saturating_add(taken.weight as u32);
        }
    }

    pub fn tick(&mut self) {
        self.pace = [0, self.pace[0]];
        // A window of small pieces is a long list, and most links are idle most of the time.
        if self.untaken.is_empty() {
            self.untaken.shrink_to(4);
        } else if let Some(ticks) = &mut self.standstill {
            *ticks = ticks.saturating_add(1);
        }
    }

    /// For how long the store has taken nothing, after it took part of an append.
    pub fn ticks_amid_an_append(&self) -> u16 {
        self.standstill.unwrap_or(0)
    }

    /// Sends no more of a file that was given up.
    pub fn forget(&mut self, file: FileName) {
        let forgotten = self.unsent.iter().filter(|piece| piece.file == file);
        self.weight -= forgotten.map(weight_of).sum::<usize>();
        self.unsent.retain(|piece| piece.file != file);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::FileKind;

    const FILE: FileName = FileName { counter: 1, kind: FileKind::Log };
    const MAIN: bool = true;
    const BULK: bool = false;
    const FIT: OwnerWord = OwnerWord { acked: None, is_fit: true };

    fn queue_of(length: usize, completes: Completes) -> SendQueue {
        let (mut queue, bytes) = (SendQueue::default(), (0..length).map(|it| it as u8).collect());
        queue.push(FilePiece { file: FILE, offset: 0, completes, acked: None, bytes });
        queue
    }

    fn sent(queue: &mut SendQueue, has_beats: bool, owner: OwnerWord) -> Vec<ToStore> {
        std::iter::from_fn(|| queue.next_to_send(has_beats, owner)).collect()
    }

    fn pieces(messages: &[ToStore]) -> impl Iterator<Item = &FilePiece> {
        messages.iter().filter_map(|it| if let ToStore::Append(it) = it { Some(it) } else { None })
    }

    fn take(queue: &mut SendQueue, messages: &[ToStore]) {
        pieces(messages).for_each(|it| queue.note_taken(FILE, it.offset + it.bytes.len() as u64));
    }

    #[test]
    fn a_long_record_goes_whole_in_small_pieces_with_a_beat_after_each() {
        let (length, completes) = (5_000_000, Completes::State(Digest([7; 32])));
        let (mut queue, mut all) = (queue_of(length, completes), Vec::new());
        while let messages @ [_, ..] = &sent(&mut queue, MAIN, FIT)[..] {
            assert!(
                messages.iter().skip(1).step_by(2).all(|it| matches!(it, ToStore::Beat { .. }))
            );
            take(&mut queue, messages);
            all.extend(pieces(messages).cloned());
        }
        let (last, others) = all.split_last().unwrap();
        assert!(others.iter().all(FilePiece::has_more_behind) && last.completes == completes);
        assert!(all.iter().enumerate().all(|(at, it)| it.offset as usize == at * (16 << 10)));
        let bytes = all.iter().flat_map(|it| it.bytes.iter().copied());
        assert!(bytes.eq((0..length).map(|it| it as u8)));
        assert_eq!(queue.weight, 0);
    }

    #[test]
    fn an_unfit_owner_sends_no_beat_and_only_one_piece_ahead() {
        let mut queue = queue_of(1 << 20, Completes::Nothing);
        let unfit = sent(&mut queue, MAIN, OwnerWord { is_fit: false, ..FIT });
        assert!(matches!(unfit[..], [ToStore::Append(_)]));
        assert_eq!(queue.next_to_send(MAIN, FIT), Some(ToStore::Beat { acked: None }));
    }

    #[test]
    fn no_append_ends_on_a_piece_that_promises_more() {
        for length in [16 << 10, 512 << 10] {
            let messages = sent(&mut queue_of(length, Completes::Nothing), BULK, FIT);
            assert!(!pieces(&messages).last().unwrap().has_more_behind());
        }
    }

    #[test]
    fn a_bulk_link_gets_large_pieces_only_while_its_store_is_quick() {
        let mut queue = queue_of(16 << 20, Completes::Nothing);
        let mut longest_after = |ticks| {
            (0..ticks).for_each(|_| queue.tick());
            let messages = sent(&mut queue, BULK, FIT);
            assert_eq!(pieces(&messages).count(), messages.len());
            take(&mut queue, &messages);
            pieces(&messages).map(|it| it.bytes.len()).max().unwrap()
        };
        assert_eq!([0, 1, 2].map(&mut longest_after), [16 << 10, 1 << 20, 16 << 10]);
    }
}
