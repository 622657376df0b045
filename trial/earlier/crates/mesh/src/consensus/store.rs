//! The recent entries, in memory. This is all the storage that Raft reads.

use super::translate::{conf_state, entry_into_raft};
use crate::state::{Entry, State};
use raft::eraftpb::{self, HardState, Snapshot};
use raft::{Error, GetEntriesContext, RaftState, StorageError};
use std::collections::VecDeque;

/// The most that one call frees, so that it takes little time.
const TRIM_STEP: usize = 4 << 20;

pub(super) struct RaftStorage {
    initial: RaftState,
    /// The index and term of the entry before the first.
    base: (u64, u64),
    entries: VecDeque<Entry>,
    weight: usize,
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
        self.entries.extend(entries.iter().cloned());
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
