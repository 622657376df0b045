//! How far a stored log knows its entries to be committed.

use super::State;
use tallyguard_protocol::floors::FloorLevels;

#[derive(Debug)]
pub(crate) struct CommitPoint {
    pub index: u64,
    pub term: u64,
    pub floors: FloorLevels,
}

impl CommitPoint {
    pub fn of(state: &State) -> Self {
        Self { index: state.index, term: state.term, floors: state.floors.levels() }
    }
}
