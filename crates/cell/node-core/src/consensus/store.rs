//! The recent entries, in memory. This is all the storage that Raft reads.

use super::translate::{conf_state, entry_into_raft};
use crate::state::{Entry, State};
use bytes::{Bytes, BytesMut};
use raft::eraftpb::{self, HardState, Snapshot};
use raft::{Error, GetEntriesContext, RaftState, StorageError};
use std::collections::VecDeque;

/// The most that one call frees, so that it takes little time.
const TRIM_STEP: usize = 4 << 20;
/// Large enough that the allocator maps it by itself.
const LARGEST_BLOCK: usize = 1 << 20;

pub(super) struct RaftStorage {
    initial: RaftState,
    /// The index and term of the entry before the first.
    base: (u64, u64),
    entries: VecDeque<Entry>,
    weight: usize,
    /// What is left of the block that the latest entries are in.
    room: BytesMut,
    /// The last entry applied, which is where a snapshot would be taken.
    pub applied: u64,
}

impl RaftStorage {
    pub fn new(state: &State) -> Self {
        let hard_state =
            HardState { term: state.term.max(1), commit: state.index, ..Default::default() };
        Self {
            initial: RaftState::new(hard_state, conf_state(&state.membership)),
            base: (state.index, state.term),
            entries: VecDeque::new(),
            weight: 0,
            room: BytesMut::new(),
            applied: state.index,
        }
    }

    /// With the entries after `state`, and the term and vote that a parked member had.
    pub fn resumed(state: &State, tail: &[Entry], term: u64, vote: u64) -> Self {
        let mut storage = Self::new(state);
        storage.append(tail);
        storage.initial.hard_state.term = term.max(tail.last().map_or(state.term, |it| it.term));
        storage.initial.hard_state.vote = vote;
        storage
    }

    /// The entries from `index` on, which must not have been trimmed.
    pub fn from(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.entries.range((index - self.base.0 - 1) as usize..)
    }

    /// Replaces any entries at the first one's index and after.
    pub fn append(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first() else { return };
        let replaced = self.entries.drain((first.index - self.base.0 - 1) as usize..);
        self.weight -= replaced.map(|entry| entry.weight()).sum::<usize>();
        self.weight += entries.iter().map(Entry::weight).sum::<usize>();
        for entry in entries {
            let payload = self.pack(&entry.payload);
            self.entries.push_back(Entry { payload, ..*entry });
        }
    }

    /// Entries live for minutes and have every size. Kept apart, they would fill the heap with holes.
    fn pack(&mut self, payload: &Bytes) -> Bytes {
        if payload.len() > LARGEST_BLOCK / 8 {
            return payload.clone();
        }
        if self.room.capacity() < payload.len() {
            let size = (self.weight / 16).clamp(payload.len(), LARGEST_BLOCK);
            self.room = BytesMut::with_capacity(size);
        }
        self.room.extend_from_slice(payload);
        self.room.split().freeze()
    }

    /// Drops old entries down to `kept_weight`, but none after `up_to`.
    pub fn trim(&mut self, up_to: u64, kept_weight: usize) {
        let kept_weight = kept_weight.max(self.weight.saturating_sub(TRIM_STEP));
        while self.weight > kept_weight
            && let Some(entry) = self.entries.pop_front_if(|entry| entry.index <= up_to)
        {
            self.weight -= entry.weight();
            self.base = (entry.index, entry.term);
        }
    }
}

impl raft::Storage for RaftStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.base.0 {
            return Err(Error::Store(StorageError::Compacted));
        }
        let (limit, mut size) = (max_size.into().unwrap_or(u64::MAX), 0);
        let fits = |entry: &&Entry| {
            size += entry.payload.len() as u64;
            entry.index < high && (entry.index == low || size <= limit)
        };
        Ok(self.from(low).take_while(fits).cloned().map(entry_into_raft).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.base.0) {
            None => Err(Error::Store(StorageError::Compacted)),
            Some(0) => Ok(self.base.1),
            Some(offset) => {
                let entry = self.entries.get(offset as usize - 1);
                entry.map(|entry| entry.term).ok_or(Error::Store(StorageError::Unavailable))
            }
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.base.0 + self.entries.len() as u64)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().index = self.applied;
        snapshot.mut_metadata().term = self.term(self.applied)?;
        Ok(snapshot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_of_every_size_are_kept_whole_in_a_few_blocks_that_go_with_them() {
        let payload = |index: u64| Bytes::from(vec![index as u8; (index * 37 % 3000) as usize]);
        let (mut store, kept) = (RaftStorage::new(&State::blank_at(5)), 24 << 20);
        let held = allocation_counter::measure(|| {
            for index in 1..100_000 {
                store.append(&[Entry {
                    term: 1,
                    index,
                    changes_members: false,
                    payload: payload(index),
                }]);
                store.trim(index, kept);
            }
        });
        assert!(store.entries.iter().all(|entry| entry.payload == payload(entry.index)));
        assert!(held.count_current < 100 && held.bytes_current < 9 * kept as i64 / 8, "{held:?}");
    }
}
