//! How many voters a cell has while it signs no answer. An order may have changed that since its
//! founding, and since any one node last heard.

use crate::cell::Cell;
use tallyguard_protocol::cell::VOTER_COUNTS;
use tallyguard_protocol::parking::CellRules;
use tallyguard_protocol::status::{NodeStatus, SeatState};

pub(crate) struct VoterCount {
    /// What the nodes that answer go by, which decides whether they are a majority themselves.
    pub shown: usize,
    /// The fewest that the others may go by. No change passes without a majority of the voters.
    pub least: usize,
}

impl VoterCount {
    pub fn of<'a>(cell: &Cell, nodes: impl Iterator<Item = &'a NodeStatus> + Clone) -> Self {
        let count = |node: &NodeStatus| match &node.view {
            Some(view) => Some(view.voters),
            None => rules_of(node)?.voter_sets.iter().map(|set| set.len() as u8).min(),
        };
        // A parked node of release 0.5 gives no count.
        let defined = || cell.rules().map_or(VOTER_COUNTS[0], |rules| rules.voters);
        let rules = rules_of_the_waiting(nodes.clone());
        let oldest = rules.map(|it| it.map_or(0, |rules| rules.index)).min().unwrap_or(0);
        let is_current = |node: &&NodeStatus| node.view.is_none() || node.applied >= oldest;
        let shown = usize::from(
            nodes.clone().filter(is_current).filter_map(count).min().unwrap_or_else(defined),
        );
        let witnesses = nodes.filter(|node| {
            node.state == SeatState::Voter && node.view.as_ref().is_some_and(|it| !it.swap_is_open)
        });
        let least = if 2 * witnesses.count() > shown { shown } else { VOTER_COUNTS[0].into() };
        Self { shown, least }
    }
}

/// Whether `survivor` has lost its vote unawares. One host can lie, so all the parked `nodes` must say
/// so. A liar could as well keep its own voter from resuming.
pub(crate) fn is_replaced<'a>(
    survivor: &NodeStatus,
    nodes: impl Iterator<Item = &'a NodeStatus>,
) -> bool {
    let drops_it =
        |rules: &CellRules| rules.index > survivor.applied && !rules.votes(survivor.member);
    rules_of_the_waiting(nodes).all(|rules| rules.is_some_and(drops_it))
}

fn rules_of_the_waiting<'a>(
    nodes: impl Iterator<Item = &'a NodeStatus>,
) -> impl Iterator<Item = Option<&'a CellRules>> {
    nodes.filter(|it| it.parked().is_some() || it.awaits_its_keeper()).map(rules_of)
}

fn rules_of(node: &NodeStatus) -> Option<&CellRules> {
    node.keeper.as_ref()?.rules.as_ref()
}
