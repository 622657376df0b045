//! Writes at the end of a file that the kernel hands over in several pieces.
//!
//! Each piece is an ordinary change, but until the last the inode keeps the size from before the call. A later launch
//! goes back to that size. A piece that is wrongly taken for the last only leaves a cut write, as on any disk. The
//! opposite mistake would lose a write, so a call is followed only from a piece that is surely its first.

use crate::calls::FileSystem;
use crate::change::FileResult;
use crate::format::{BLOCK, InodeNumber};
use crate::write_call::{CallFinder, WriteCall};
use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};
use tallyguard_sdk::Error;

const PAGE: u64 = BLOCK as u64;
/// A request takes 256 pages of memory, of which the first may give only one byte.
const LEAST_FULL_PIECE: u64 = 255 * PAGE + 1;

/// The ways in which a piece comes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PieceRoute {
    /// Past the cache, where only a full piece has a successor.
    DirectAppend,
    /// To the place that its call names. The cache also ends a piece with a page that it has not read.
    Placed,
    /// A mapped page, or an append through the cache, whose call does not tell where it began.
    Other,
}

pub(crate) struct SplitWrites {
    find_call: CallFinder,
    /// The kernel lets one call at a time write to a file. One that has failed stays until the next.
    unfinished: Mutex<HashMap<InodeNumber, SplitWrite>>,
}

#[derive(Clone, Copy)]
struct SplitWrite {
    thread: u32,
    call: WriteCall,
    former_size: u64,
    next: u64,
    end: u64,
}

impl SplitWrites {
    pub fn new(find_call: CallFinder) -> Self {
        Self { find_call, unfinished: Mutex::default() }
    }

    /// If more of this piece's call is to come, the size that the file had before that call.
    pub fn note_piece(
        &self,
        files: &FileSystem,
        (thread, route): (u32, PieceRoute),
        file: InodeNumber,
        bytes: Range<u64>,
    ) -> FileResult<Option<u64>> {
        let is_full = bytes.end - bytes.start >= LEAST_FULL_PIECE;
        let ends_a_page = !bytes.start.is_multiple_of(PAGE) && bytes.end.is_multiple_of(PAGE);
        let may_be_split = match route {
            PieceRoute::DirectAppend => is_full,
            PieceRoute::Placed => is_full || ends_a_page,
            PieceRoute::Other => return Ok(None),
        };
        let begun = self.unfinished().remove(&file);
        let begun = begun.filter(|it| (it.thread, it.next) == (thread, bytes.start));
        // The cache also ends a piece where the caller's memory has to be fetched.
        let goes_on = route == PieceRoute::Placed && begun.is_some_and(|it| bytes.end < it.end);
        if !may_be_split && !goes_on {
            return Ok(None);
        }
        let former_size = files.attributes(file)?.size;
        if bytes.start < former_size {
            return Ok(None);
        }
        let Some(call) = (self.find_call)(thread).map_err(Error::from)? else { return Ok(None) };
        let is_first = route == PieceRoute::DirectAppend || call.offset == bytes.start;
        let end = call.end_from(bytes.start);
        let new = is_first.then_some(SplitWrite { thread, call, former_size, next: 0, end });
        let write = begun.filter(|it| it.call == call).or(new).filter(|it| bytes.end < it.end);
        self.unfinished().extend(write.map(|it| (file, SplitWrite { next: bytes.end, ..it })));
        Ok(write.map(|it| it.former_size))
    }

    /// Whether this thread, which has made another call, had a write to the file return short.
    pub fn has_returned_short(&self, thread: u32, file: InodeNumber) -> bool {
        let mut unfinished = self.unfinished();
        unfinished.get(&file).is_some_and(|it| it.thread == thread)
            && unfinished.remove(&file).is_some()
    }

    fn unfinished(&self) -> MutexGuard<'_, HashMap<InodeNumber, SplitWrite>> {
        self.unfinished.lock().expect("no holder of the lock panics")
    }
}
