//! The rules of a round: who votes, and who may write.
//!
//! A coordinator that lags could go on by old rules. So each change raises an index that every vote
//! carries, and each voter then drains its tips into the log. Once a majority of each set of voters
//! has drained, the log holds all that was acked by the old rules, and nothing more can be.

use super::State;
use super::policy::Floors;
use super::row::ClaimantToken;
use serde::{Deserialize, Serialize};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::Record;
use tallyguard_protocol::transfer::Binding;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Rules {
    /// The last entry that began a change of voters, raised a floor, or revoked a machine.
    pub index: u64,
    /// The last such entry whose drain is complete.
    drained: u64,
    /// The floors at that time. A lagging voter may still store a tip from below them.
    closed_floors: Floors,
}

impl Rules {
    /// For a new identity, which has no tips.
    pub(super) fn new(floors: &Floors) -> Self {
        Self { index: 0, drained: 0, closed_floors: floors.clone() }
    }

    pub fn is_draining(&self) -> bool {
        self.drained < self.index
    }

    /// Whether the tips of this record's owner no longer count, because it has been shut out.
    pub(super) fn has_closed_out(&self, binding: Binding, record: &Record) -> bool {
        let Binding { program: Some(program), signer_serial, machine: Some(machine) } = binding
        else {
            return false;
        };
        let owner = ClaimantToken { program, signer_serial, machine };
        self.closed_floors.refusal_of(owner, record.security_version).is_some()
            && !Bug::FloorNeverCloses.is_planted()
    }
}

impl State {
    /// Whether a retired program's write could still be acked, or become its volume's head.
    pub fn is_closing_a_floor(&self) -> bool {
        self.rules.is_draining()
            && self.floors.retires_more_than(&self.rules.closed_floors, self.level)
    }

    pub fn closed_floors(&self) -> FloorLevels {
        if self.is_closing_a_floor() { &self.rules.closed_floors } else { &self.floors }.levels()
    }

    /// Until the outgoing voters have drained their tips, an acked write may be theirs alone.
    pub fn may_leave_joint(&self) -> bool {
        self.membership.is_swapping() && !self.rules.is_draining()
    }

    pub(super) fn finish_drain(&mut self) {
        let index = self.rules.index;
        if self.rules.is_draining() && self.majority_index(|progress| progress.drained) >= index {
            self.rules = Rules { index, drained: index, closed_floors: self.floors.clone() };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::LEVEL;

    #[test]
    fn a_floor_is_reported_as_closed_only_after_its_drain() {
        let mut state = State::blank_at(LEVEL);
        (state.floors.signer, state.rules.index) = (2, 7);
        assert_eq!(state.closed_floors().signer, 0);
        state.rules.drained = 7;
        assert_eq!(state.closed_floors().signer, 2);
    }
}
