//! Direct writes that are too long for one request.
//!
//! At the first piece the server fetches the rest from the caller's memory, and stages all of it as one change.
//! The later pieces then change nothing. So no crash cuts the write, and nothing waits for its caller.

use crate::calls::FileSystem;
use crate::change::FileResult;
use crate::format::{BLOCK, InodeNumber};
use std::borrow::Cow;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

/// A request takes 256 pages of memory, of which the first may give only one byte.
const LEAST_FULL_PIECE: usize = 255 * BLOCK + 1;

/// Given the thread of a request and its offset, returns all that its call will write. It gives none for a call that
/// may be cut, which is so for all threads but one. After an error the call fails, and writes nothing.
pub type CallReader = Box<dyn Fn(u32, u64) -> FileResult<Option<Vec<u8>>> + Send + Sync>;

pub(crate) struct LongWrites {
    read_call: CallReader,
    last: Mutex<Option<FetchedCall>>,
}

struct FetchedCall {
    thread: u32,
    file: InodeNumber,
    to_come: Range<u64>,
}

/// Whether more of this piece's call may follow.
pub(crate) fn is_full(piece: &[u8]) -> bool {
    piece.len() >= LEAST_FULL_PIECE
}

impl LongWrites {
    pub fn new(read_call: CallReader) -> Self {
        Self { read_call, last: Mutex::default() }
    }

    /// What to write at the piece's offset. None if the file has it already.
    pub fn bytes_for<'a>(
        &self,
        files: &FileSystem,
        thread: u32,
        (file, offset): (InodeNumber, u64),
        piece: &'a [u8],
    ) -> FileResult<Option<Cow<'a, [u8]>>> {
        let next = offset + piece.len() as u64;
        let note = |end| {
            if next < end {
                *self.last() = Some(FetchedCall { thread, file, to_come: next..end });
            }
        };
        let begun = self.last().take_if(|it| it.thread == thread);
        if let Some(call) = begun.filter(|it| (it.file, it.to_come.start) == (file, offset)) {
            note(call.to_come.end);
            // The caller's memory may have changed since.
            let is_there = files.read(file, offset, piece.len())? == piece;
            return Ok((!is_there).then_some(piece.into()));
        }
        if !is_full(piece) {
            return Ok(Some(piece.into()));
        }
        let whole = (self.read_call)(thread, offset)?;
        whole.iter().for_each(|whole| note(offset + whole.len() as u64));
        Ok(Some(whole.filter(|it| it.starts_with(piece)).map_or(piece.into(), Cow::Owned)))
    }

    fn last(&self) -> MutexGuard<'_, Option<FetchedCall>> {
        self.last.lock().expect("no holder of the lock panics")
    }
}
