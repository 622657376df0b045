//! How many voters a cell can lose, given which are well and which links between them are cut.
//!
//! A cell serves while one voter has links to a majority, so it matters which voters are left.

use super::Membership;
use std::collections::BTreeSet;
use tallyguard_protocol::ids::MemberId;

impl Membership {
    /// Whether some voter that `is_well` reaches a majority of such. `is_cut` need hold only one way.
    pub fn has_linked_majority(
        &self,
        is_well: impl Fn(MemberId) -> bool,
        is_cut: impl Fn(MemberId, MemberId) -> bool,
    ) -> bool {
        self.all_voters().filter(|&hub| is_well(hub)).any(|hub| {
            self.has_majority(|voter| is_well(voter) && !is_cut(hub, voter) && !is_cut(voter, hub))
        })
    }

    /// How many voters may stop, whichever they are, and leave a linked majority.
    pub fn failures_tolerated(
        &self,
        is_well: impl Fn(MemberId) -> bool,
        is_cut: impl Fn(MemberId, MemberId) -> bool,
    ) -> usize {
        let well = Vec::from_iter(BTreeSet::from_iter(self.all_voters().filter(|&it| is_well(it))));
        let spare = |voters: &BTreeSet<MemberId>| {
            well.iter()
                .filter(|it| voters.contains(it))
                .count()
                .saturating_sub(voters.len() / 2 + 1)
        };
        let most = self.voter_sets().map(spare).min().unwrap_or(0);
        if !well.iter().any(|&from| well.iter().any(|&to| is_cut(from, to))) {
            return most;
        }
        // Each bit stands for one of `well`, of whom there are no more than twice the voters.
        let closes_it = |stopped: &u32| {
            let runs = |voter| well.binary_search(&voter).is_ok_and(|at| stopped & (1 << at) == 0);
            !self.has_linked_majority(runs, &is_cut)
        };
        let few =
            (0..1 << well.len()).filter(|stopped: &u32| stopped.count_ones() as usize <= most);
        let fewest = few.filter(closes_it).map(|stopped| stopped.count_ones() as usize).min();
        fewest.map_or(most, |fewest| fewest.saturating_sub(1))
    }

    /// What a cell with no fault tolerates.
    pub fn full_margin(&self) -> usize {
        self.voters.len().saturating_sub(1) / 2
    }
}
