//! Reading a file's blocks before they are asked for, where they are being asked for in order.
//!
//! Neighbours lie together in a segment, so one read and one hash do for dozens of them.

use super::sizes::MOST_BLOCKS_AHEAD;
use std::ops::Range;
use tallyguard_sdk::{Error, SharedValue};

/// A table's leaves have an inner page or a few of an index between them.
const MOST_SKIPPED: u64 = 4;
/// A reader goes this many blocks in order before any is read ahead. After that, as many are as it has used.
const LEAST_STREAK: u64 = 4;

/// It follows `N` readers, such as the inputs of a merge. What it holds is of one snapshot.
pub struct ReadAhead<const N: usize> {
    /// The last that was used is first.
    streams: [BlockStream; N],
}

#[derive(Default)]
struct BlockStream {
    /// The block after the last that was asked for, and how many have been in order.
    next: u64,
    streak: u64,
    /// From this one on, and None for one that is not stored.
    first: u64,
    blocks: Vec<Option<SharedValue>>,
}

impl<const N: usize> Default for ReadAhead<N> {
    fn default() -> Self {
        Self { streams: std::array::from_fn(|_| BlockStream::default()) }
    }
}

impl BlockStream {
    fn held(&self, index: u64) -> Option<&Option<SharedValue>> {
        self.blocks.get(index.checked_sub(self.first)? as usize)
    }
}

impl<const N: usize> ReadAhead<N> {
    /// Block `index` of a file of `end`, or None if the caller should read it by itself. So a failure of `fetch`
    /// harms no call that does not need the block which failed, unless it has used up the call's time.
    pub fn get(
        &mut self,
        index: u64,
        end: u64,
        fetch: impl FnOnce(Range<u64>) -> Result<Vec<Option<SharedValue>>, Error>,
    ) -> Result<Option<Option<SharedValue>>, Error> {
        let follows = |it: &BlockStream| {
            it.held(index).is_some() || (it.next..=it.next + MOST_SKIPPED).contains(&(index + 1))
        };
        let found = self.streams.iter().position(follows);
        self.streams[..=found.unwrap_or(N - 1)].rotate_right(1);
        let stream = &mut self.streams[0];
        if found.is_none() {
            *stream = BlockStream::default();
        }
        if index >= stream.next {
            (stream.next, stream.streak) = (index + 1, stream.streak + 1);
        }
        if stream.held(index).is_none() && stream.streak > LEAST_STREAK {
            stream.blocks.clear();
            match fetch(index..end.min(index + stream.streak.min(MOST_BLOCKS_AHEAD))) {
                Ok(blocks) => (stream.first, stream.blocks) = (index, blocks),
                Err(timeout @ Error::Unavailable(_)) => return Err(timeout),
                Err(_) => stream.streak = 0,
            }
        }
        Ok(stream.held(index).cloned())
    }
}
