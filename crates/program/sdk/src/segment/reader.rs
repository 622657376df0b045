//! What reads of segments go through, and what they give.

use super::cache::BlockCache;
use crate::error::shows_damage;
use crate::wiped::Wiped;
use crate::{Error, Stall};
use std::ops::{Deref, Range};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};
use tallyguard_layout::FileName;
use tallyguard_protocol::ids::Hash;

/// To check and open more would hold up an event loop for longer than it takes to hand that to another thread.
const MOST_BYTES_WITHOUT_WAITING: u32 = 32 << 10;

/// Gives parts of a volume's segments. It is not trusted.
pub trait BlockSource: Sync {
    /// The `length` bytes of `file` at `offset`, whose BLAKE3 hash should be `hash`. It may block.
    ///
    /// # Errors
    /// `TimedOut` if they are out of reach for now, or whatever the disk says.
    fn read_block(
        &self,
        file: FileName,
        offset: u32,
        length: u32,
        hash: Hash,
    ) -> io::Result<Vec<u8>>;

    /// The same, without blocking.
    ///
    /// # Errors
    /// `WouldBlock`, unless the bytes are in memory.
    fn block_at_hand(&self, _at: BlockAddress) -> io::Result<Vec<u8>> {
        Err(io::ErrorKind::WouldBlock.into())
    }

    /// The same as [`Self::read_block`]. A source that can hang waits for no longer than `patience`.
    ///
    /// # Errors
    /// Those of [`Self::read_block`].
    fn read_within(&self, at: BlockAddress, _patience: Duration) -> io::Result<Vec<u8>> {
        self.read_block(at.file, at.offset, at.length, at.hash)
    }

    /// The same for several, in their order. It may read them at the same time, and may end with the first that fails.
    fn read_blocks(&self, wanted: &[BlockAddress], patience: Duration) -> Vec<io::Result<Vec<u8>>> {
        wanted.iter().map(|it| self.read_within(*it, patience)).collect()
    }

    /// Has later reads go by the file's name again. Returns whether they may then give other bytes.
    fn reopen(&self, _file: FileName) -> bool {
        false
    }

    /// Hears that a read has shown a file to be damaged.
    fn note_damage(&self, _failure: &ReadFailure) {}
}

/// The arguments of one [`BlockSource::read_block`].
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs)]
pub struct BlockAddress {
    pub file: FileName,
    pub offset: u32,
    pub length: u32,
    pub hash: Hash,
}

/// Why a block of a segment could not be used.
#[derive(Debug)]
pub struct ReadFailure {
    /// The segment.
    pub file: FileName,
    /// What the disk said, or `InvalidData` if it gave other bytes than the head names.
    pub error: io::Error,
}

impl ReadFailure {
    /// Whether the file is not what was written, so that no retry will help.
    pub fn is_damage(&self) -> bool {
        shows_damage(self.error.kind())
    }
}

impl From<ReadFailure> for Error {
    fn from(ReadFailure { file, error }: ReadFailure) -> Self {
        match error.kind() {
            io::ErrorKind::TimedOut => {
                Self::Unavailable(error.downcast::<Stall>().unwrap_or(Stall::Timeout))
            }
            _ => Self::unreadable(format_args!("the volume's file {file} cannot be read"), &error),
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct SegmentReader<'a> {
    pub source: &'a dyn BlockSource,
    pub cache: Option<&'a BlockCache>,
    /// How long it waits for each block. With None it fails wherever it would have to wait, or work for long.
    pub patience: Option<Duration>,
}

struct NoBlocks;

impl BlockSource for NoBlocks {
    fn read_block(&self, _: FileName, _: u32, _: u32, _: Hash) -> io::Result<Vec<u8>> {
        Err(io::Error::new(io::ErrorKind::WouldBlock, "this call may not wait for the disk"))
    }
}

impl<'a> SegmentReader<'a> {
    /// It fails wherever it would have to wait for the disk.
    pub fn in_memory(cache: Option<&'a BlockCache>) -> Self {
        Self { source: &NoBlocks, cache, patience: Some(Duration::MAX) }
    }

    pub fn uncached(source: &'a dyn BlockSource) -> Self {
        Self { source, cache: None, patience: Some(Duration::MAX) }
    }

    /// For an event loop.
    pub fn without_waiting(self) -> Self {
        Self { patience: None, ..self }
    }

    pub(super) fn fetch(self, at: BlockAddress) -> io::Result<Vec<u8>> {
        match self.patience {
            Some(patience) => self.source.read_within(at, patience),
            None if at.length <= MOST_BYTES_WITHOUT_WAITING => self.source.block_at_hand(at),
            None => Err(io::ErrorKind::WouldBlock.into()),
        }
    }

    pub(super) fn fetch_all(self, wanted: &[BlockAddress]) -> Vec<io::Result<Vec<u8>>> {
        self.source.read_blocks(wanted, self.patience.unwrap_or_default())
    }
}

/// A value that shares the volume's memory, and so keeps its block or page from being wiped.
#[derive(Clone)]
pub struct SharedValue {
    pub(crate) holder: Arc<Wiped>,
    pub(crate) place: Range<usize>,
}

impl Deref for SharedValue {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.holder[self.place.clone()]
    }
}

/// It shows no bytes, since they are secret.
impl fmt::Debug for SharedValue {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("SharedValue").field("len", &self.len()).finish_non_exhaustive()
    }
}
