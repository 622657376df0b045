//! Which node or link is at fault, going by what all the voters say of each other.
//!
//! Each end of a bad link blames the other, and a node that is cut off blames everyone. So no one
//! node's view, not even the leader's, tells who is sound.

use std::collections::{BTreeMap, BTreeSet};
use tallyguard_protocol::ids::SeatId;

#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct LinkFaults {
    /// Nodes that run, but that most voters cannot reach in good time.
    pub cut_off: BTreeSet<SeatId>,
    /// The bad links between the other nodes, with the lower seat first.
    pub links: BTreeSet<[SeatId; 2]>,
}

impl LinkFaults {
    /// `unreached` lists, for each node that has answered, the running nodes that it cannot reach.
    /// `voting` says which of them vote, of `voters` in all.
    pub fn find(
        unreached: &BTreeMap<SeatId, Vec<SeatId>>,
        voting: &BTreeSet<SeatId>,
        voters: usize,
    ) -> Self {
        let pairs = unreached.iter().flat_map(|(&from, all)| all.iter().map(move |&to| (from, to)));
        let mut links: BTreeSet<_> = pairs.map(|(from, to)| [from.min(to), from.max(to)]).collect();
        let is_cut_off = |&seat: &SeatId| {
            let is_lost = |&&voter: &&SeatId| links.contains(&[seat.min(voter), seat.max(voter)]);
            2 * voting.iter().filter(is_lost).count() > voters
        };
        let mut cut_off: BTreeSet<SeatId> = unreached.keys().copied().filter(is_cut_off).collect();
        // People restart the nodes that are blamed, so never blame those that the cell needs.
        if 2 * voting.difference(&cut_off).count() <= voters {
            cut_off.clear();
        }
        links.retain(|ends| !ends.iter().any(|end| cut_off.contains(end)));
        Self { cut_off, links }
    }

    /// The other ends of `seat`'s bad links.
    pub fn lost_by(&self, seat: SeatId) -> Vec<SeatId> {
        let own = self.links.iter().filter(|ends| ends.contains(&seat));
        own.flatten().copied().filter(|&end| end != seat).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each pair is a node, and one that it cannot reach.
    fn find(running: SeatId, voters: usize, pairs: &[(SeatId, SeatId)]) -> LinkFaults {
        let lost = |seat| pairs.iter().filter(|it| it.0 == seat).map(|it| it.1).collect();
        let unreached = (0..running).map(|seat| (seat, lost(seat))).collect();
        LinkFaults::find(&unreached, &(0..running).collect(), voters)
    }

    #[test]
    fn one_bad_link_blames_neither_end() {
        for voters in [3, 5] {
            let found = find(voters, voters.into(), &[(2, 0)]);
            assert_eq!(found, LinkFaults { cut_off: [].into(), links: [[0, 2]].into() });
            assert_eq!((found.lost_by(0), found.lost_by(1)), (vec![2], vec![]));
        }
    }

    #[test]
    fn a_node_that_blames_everyone_or_that_most_blame_is_the_one_at_fault() {
        let expected = LinkFaults { cut_off: [0].into(), links: [[3, 4]].into() };
        assert_eq!(find(5, 5, &[(0, 1), (0, 2), (0, 3), (0, 4), (3, 4)]), expected);
        assert_eq!(find(5, 5, &[(1, 0), (2, 0), (3, 0), (4, 3)]), expected);
    }

    #[test]
    fn nodes_that_the_cell_cannot_spare_are_never_blamed() {
        let all_but_a_hub = [(1, 2), (1, 3), (1, 4), (2, 3), (2, 4), (3, 4)];
        let found = find(5, 5, &all_but_a_hub);
        assert_eq!((found.cut_off.len(), found.links.len()), (0, 6));
        let with_one_dead = find(4, 5, &[(0, 1), (0, 2), (0, 3), (1, 2), (1, 3)]);
        assert_eq!(with_one_dead.cut_off, [].into());
    }
}
