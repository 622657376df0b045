//! The empty entry that the leader commits just before it proposes a change of voters.
//!
//! A change cannot be withdrawn. One that waited in the log for a majority's disks would take effect
//! hours later, when the voters that it brings in may have stopped, and so close the cell. An empty
//! entry waits in its place, and the change is then chosen afresh.
//!
//! A majority of the new voters must sync it too, or spares that have just died could get votes.
//!
//! This reads no clock, so the leader's host cannot hold up a change by running one fast.

use tallyguard_protocol::planted::Bug;

/// A voter may have synced a probe long before it committed, and failed since. So unless a majority
/// says that it syncs, it takes this many in a row, which disks that are only slow get through.
const IN_A_ROW: u32 = 3;

#[derive(Default)]
pub(crate) struct SyncProbe {
    /// Those of the last one proposed.
    term: u64,
    index: u64,
    in_a_row: u32,
}

pub(crate) enum ProbeVerdict {
    Propose,
    Wait,
    Passed,
}

impl SyncProbe {
    pub fn proposed(&mut self, term: u64, index: u64) {
        let earlier = if self.term == term { self.in_a_row } else { 0 };
        *self = Self { term, index, in_a_row: earlier + 1 };
    }

    /// The next change needs a probe of its own.
    pub fn forget(&mut self) {
        *self = Self::default();
    }

    pub fn is_within(&self, synced: u64) -> bool {
        synced >= self.index || Bug::NewVotersAreUnprobed.is_planted()
    }

    pub fn verdict(&self, term: u64, applied: u64, majority_syncs: bool) -> ProbeVerdict {
        match self.term == term {
            _ if Bug::VotersChangeUnprobed.is_planted() => ProbeVerdict::Passed,
            true if applied < self.index => ProbeVerdict::Wait,
            true if majority_syncs || self.in_a_row >= IN_A_ROW => ProbeVerdict::Passed,
            _ => ProbeVerdict::Propose,
        }
    }
}
