//! Faults of a node's links, to other nodes or to the relays.

use super::victims::Scope;
use super::{OwnMesh, Span};
use crate::workload::{LinkFault, Peers, Target};
use anyhow::Result;
use std::time::Duration;
use tallyguard_adversary::net::Impairment;

/// The number that all relays share in the switchboard of the client ports.
pub const RELAYS: usize = usize::MAX;
/// A delay grows in steps that are this far apart.
const RAMP_STEP: Duration = Duration::from_millis(5);

impl OwnMesh {
    pub(super) fn impair_links(&self, scope: Scope, fault: LinkFault, span: &Span) -> Result<()> {
        // The leader is found first, since a node that a fault holds is not asked who leads.
        let cells = 0..self.to_nodes.len();
        let wants_leaders = matches!(fault.peers, Peers::Leader | Peers::Follower);
        let leaders: Vec<usize> =
            cells.filter(|_| wants_leaders).filter_map(|cell| self.leader_of(cell)).collect();
        let spared = match (fault.target, fault.peers) {
            (Target::Any | Target::Follower, Peers::Leader) => leaders.clone(),
            (Target::Any | Target::Follower, Peers::Number(peer)) => {
                vec![self.index_of(scope, peer)]
            }
            _ => Vec::new(),
        };
        let victims = self.choose(scope, (fault.target, fault.count), &spared);
        let mut ways = Vec::new();
        for &victim in &victims.nodes {
            let mut others = self.shuffled_nodes(scope, "peers");
            let cell_of = |node: usize| self.hostile.nodes()[node].cell;
            others.retain(|&other| other != victim && cell_of(other) == cell_of(victim));
            match fault.peers {
                Peers::All => {}
                Peers::Leader => others.retain(|other| leaders.contains(other)),
                Peers::Follower => {
                    others.retain(|other| !leaders.contains(other));
                    let is_spare = |node| self.numbers[node] >= scope.workload.mesh.voters();
                    others.sort_by_key(|&other| (self.is_held(other), is_spare(other)));
                    others.truncate(1);
                }
                Peers::Relays => others = vec![RELAYS],
                Peers::Number(peer) => others.retain(|&other| other == self.index_of(scope, peer)),
            }
            let whom = match fault.peers {
                Peers::Relays => "the relays".into(),
                _ => format!("nodes {:?}", self.numbers_of(&others)),
            };
            tracing::info!("link-fault takes the links of node {} to {whom}", self.numbers[victim]);
            ways.extend(others.into_iter().flat_map(|other| fault.direction.ways(victim, other)));
        }
        let switchboard = match fault.peers {
            Peers::Relays => &self.client_ports,
            _ => self.hostile.switchboard()?,
        };
        let links = switchboard.impair(ways, Impairment::default());
        span.drive(fault.ramp_s.map_or(Duration::MAX, |_| RAMP_STEP), |elapsed, is_on| {
            links.set(if is_on { fault.impairment(elapsed) } else { Impairment::default() });
            Ok(())
        })
    }
}
