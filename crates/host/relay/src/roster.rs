//! Which link leads where, as the settings and the addresses of names change.

use crate::Upstreams;
use crate::address::{GatewayName, UpstreamAddress};
use crate::error::MAX_UPSTREAMS;
use crate::relay::{LinkId, UpstreamRole};
use rand::rngs::SmallRng;
use rand::{SeedableRng, seq::IteratorRandom, seq::SliceRandom};
use slab::Slab;
use std::time::Instant;
use tallyguard_daemon::Endpoint;

/// A link that is in both has passed to another far end.
#[derive(Debug, Default)]
pub(crate) struct LinkChanges {
    pub removed: Vec<LinkId>,
    pub added: Vec<LinkId>,
}

pub(crate) struct Roster {
    pub links: Slab<UpstreamAddress>,
    names: Vec<GatewayName>,
    seed: u64,
    rng: SmallRng,
}

impl Roster {
    /// `seed` gives each relay its own order of preference. That spreads a fleet over the gateways,
    /// and the agents of a failed gateway over all the others.
    pub fn new(seed: u64) -> Self {
        Self { links: Slab::new(), names: Vec::new(), seed, rng: SmallRng::seed_from_u64(seed) }
    }

    /// Links to far ends that are still listed stay as they are, unless a new gateway displaces one.
    pub fn follow(&mut self, upstreams: &Upstreams) -> LinkChanges {
        let mut gateways = upstreams.gateways.clone();
        gateways.shuffle(&mut self.rng);
        let mut listed = self.number_cells(&upstreams.cells);
        listed.extend(
            gateways.into_iter().map(|it| UpstreamAddress::whole(UpstreamRole::Gateway, it)),
        );

        let key = |address: &UpstreamAddress| (address.role, address.endpoint.to_string());
        let keys = Vec::from_iter(listed.iter().map(key));
        // A name's further links must not take the numbers that listed ones need.
        let may_overflow = self.links.len() + listed.len() > MAX_UPSTREAMS;
        let mut changes = LinkChanges::default();
        self.links.retain(|id, link| {
            let stays = keys.contains(&key(link)) && !(may_overflow && is_a_gateways_name(link));
            changes.removed.extend((!stays).then_some(id));
            stays
        });
        self.names.retain(|name| self.links.contains(name.first_link()));

        let kept = Vec::from_iter(self.links.iter().map(|(_, link)| key(link)));
        for address in listed.into_iter().filter(|it| !kept.contains(&key(it))) {
            let id = self.links.insert(address);
            changes.added.push(id);
            if is_a_gateways_name(&self.links[id]) {
                self.names.extend(GatewayName::of(id, &mut self.links[id], self.seed));
            } else if self.links[id].role == UpstreamRole::Gateway && !kept.is_empty() {
                self.rank_at_random(id, &mut changes);
            }
        }
        changes
    }

    /// Returns the links that were added for further addresses of the gateways' names.
    pub fn follow_names(&mut self, now: Instant) -> Vec<LinkId> {
        let mut added = Vec::new();
        self.names.iter_mut().for_each(|name| name.deal(&mut self.links, &mut added, now));
        added
    }

    /// A cell keeps its number for as long as it keeps a node.
    fn number_cells(&self, cells: &[Vec<Endpoint>]) -> Vec<UpstreamAddress> {
        let nodes = self.links.iter().filter(|(_, link)| link.role != UpstreamRole::Gateway);
        let old = Vec::from_iter(nodes.map(|(_, link)| (link.role, link.endpoint.to_string())));
        let mut listed: Vec<UpstreamAddress> = Vec::new();
        for nodes in cells {
            let texts = Vec::from_iter(nodes.iter().map(Endpoint::to_string));
            let own = old.iter().filter(|it| texts.contains(&it.1)).map(|it| it.0);
            let unused = (0..).map(|cell| UpstreamRole::Node { cell });
            let mut roles = own.chain(unused.filter(|&role| old.iter().all(|it| it.0 != role)));
            let role = roles.find(|&role| listed.iter().all(|it| it.role != role));
            let role = role.expect("the numbers do not end");
            listed.extend(nodes.iter().map(|node| UpstreamAddress::whole(role, node.clone())));
        }
        listed
    }

    /// If every agent ranked a new gateway last, it would take none of the load.
    fn rank_at_random(&mut self, new: LinkId, changes: &mut LinkChanges) {
        let is_alike = |link: &UpstreamAddress| {
            link.role == UpstreamRole::Gateway && !is_a_gateways_name(link)
        };
        let other = self.links.iter().filter(|it| is_alike(it.1)).choose(&mut self.rng);
        if let Some(other) = other.map(|it| it.0).filter(|&other| other != new) {
            let (first, second) = self.links.get2_mut(new, other).expect("both are listed");
            std::mem::swap(first, second);
            if !changes.added.contains(&other) {
                changes.removed.push(other);
                changes.added.push(other);
            }
        }
    }
}

fn is_a_gateways_name(link: &UpstreamAddress) -> bool {
    link.role == UpstreamRole::Gateway && link.endpoint.is_named()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ports: &[u16]) -> Vec<String> {
        ports.iter().map(|port| format!("127.0.0.1:{port}")).collect()
    }

    #[test]
    fn a_cell_keeps_its_links_while_others_come_and_go() {
        let mut roster = Roster::new(1);
        roster.follow(&Upstreams::new(&[at(&[1, 2]), at(&[3, 4])], &[]).unwrap());
        let changes = roster.follow(&Upstreams::new(&[at(&[4, 3, 5]), at(&[6])], &[]).unwrap());
        assert_eq!((changes.removed, changes.added.len()), (vec![0, 1], 2));
        let role_of = |port| {
            let is_it = |link: &UpstreamAddress| [link.endpoint.to_string()] == *at(&[port]);
            roster.links.iter().find(|it| is_it(it.1)).unwrap().1.role
        };
        assert!(role_of(5) == role_of(3) && role_of(6) != role_of(3));
    }

    #[test]
    fn an_added_gateway_becomes_the_first_choice_of_its_share_of_a_fleet() {
        let prefers_it = |&seed: &u64| {
            let mut roster = Roster::new(seed);
            roster.follow(&Upstreams::new(&[], &at(&[1, 2, 3])).unwrap());
            let changes = roster.follow(&Upstreams::new(&[], &at(&[1, 2, 3, 4])).unwrap());
            assert!(changes.removed.len() <= 1);
            roster.links[0].endpoint.to_string().ends_with(":4")
        };
        assert!((70..130).contains(&(0..400).filter(prefers_it).count()));
    }
}
