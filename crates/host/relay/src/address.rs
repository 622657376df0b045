//! Where each link is dialled. Nothing here waits for a lookup, which would stall every link.
//!
//! A node's name is one machine. A gateway's name may be several, so it gets a link for each.

use crate::error::MAX_UPSTREAMS;
use crate::relay::{LinkId, UpstreamRole};
use foldhash::quality::FixedState;
use slab::Slab;
use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::time::{Duration, Instant};
use std::{fmt, io};
use tallyguard_daemon::Endpoint;

/// Each agent takes its own choice of a name's addresses, so a fleet uses them all.
pub(crate) const LINKS_OF_A_NAME: usize = 16;
const REVIEW_EVERY: Duration = Duration::from_millis(5);

#[derive(Debug)]
pub(crate) struct UpstreamAddress {
    pub role: UpstreamRole,
    pub endpoint: Endpoint,
    /// For a gateway's name, this link's part of it. An IPv4 and an IPv6 address may be one
    /// machine, or of a kind that this host cannot reach, so a link has one of each.
    share: Option<[Option<SocketAddr>; 2]>,
    dials: usize,
}

impl UpstreamAddress {
    pub fn whole(role: UpstreamRole, endpoint: Endpoint) -> Self {
        Self { role, endpoint, share: None, dials: 0 }
    }

    /// Successive dials try each of the link's addresses, as last looked up.
    pub fn next(&mut self) -> io::Result<SocketAddr> {
        self.endpoint.refresh();
        let candidates = match self.share {
            Some(share) => share.into_iter().flatten().collect(),
            None => self.endpoint.known(),
        };
        self.dials = self.dials.wrapping_add(1);
        let at = self.dials.checked_rem(candidates.len());
        at.map(|at| candidates[at])
            .ok_or_else(|| io::Error::other("the name has no address for it"))
    }
}

impl fmt::Display for UpstreamAddress {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.endpoint.fmt(f)?;
        self.share.iter().flatten().flatten().try_for_each(|it| write!(f, " {}", it.ip()))
    }
}

/// Deals the addresses of a gateway's name out among its links.
#[derive(Debug)]
pub(crate) struct GatewayName {
    endpoint: Endpoint,
    ranking: FixedState,
    dealt: Vec<SocketAddr>,
    links: Vec<LinkId>,
    review_at: Instant,
}

impl GatewayName {
    /// None for a numeric address. `seed` gives each agent its own order of preference.
    pub fn of(id: LinkId, first: &mut UpstreamAddress, seed: u64) -> Option<Self> {
        let endpoint = Some(first.endpoint.clone()).filter(Endpoint::is_named)?;
        first.share = Some([None; 2]);
        let (ranking, review_at) = (FixedState::with_seed(seed), Instant::now());
        Some(Self { endpoint, ranking, dealt: Vec::new(), links: vec![id], review_at })
    }

    pub fn first_link(&self) -> LinkId {
        self.links[0]
    }

    /// Follows a change of the name's addresses, and notes the links that it has `added` to `all`.
    /// A link keeps an address that the name still has, so no two links lead to one gateway.
    pub fn deal(&mut self, all: &mut Slab<UpstreamAddress>, added: &mut Vec<LinkId>, now: Instant) {
        if now < self.review_at {
            return;
        }
        self.review_at = now + REVIEW_EVERY;
        let mut found = self.endpoint.known();
        if found == self.dealt {
            return;
        }
        self.dealt = found.clone();
        found.sort_by_key(|address| self.ranking.hash_one(address));
        for &id in &self.links {
            for place in all[id].share.iter_mut().flatten() {
                place.take_if(|address| !found.contains(address));
            }
        }
        let most = LINKS_OF_A_NAME.min(self.links.len() + MAX_UPSTREAMS - all.len());
        for address in found {
            let kind = usize::from(address.is_ipv6());
            let holder = |wanted| {
                let holds = |&id: &LinkId| all[id].share.is_some_and(|it| it[kind] == wanted);
                self.links.iter().copied().find(holds)
            };
            let id = match holder(Some(address)).or_else(|| holder(None)) {
                Some(id) => id,
                None if self.links.len() >= most => continue,
                None => {
                    let endpoint = self.endpoint.clone();
                    let id = all.insert(UpstreamAddress::whole(UpstreamRole::Gateway, endpoint));
                    self.links.push(id);
                    added.push(id);
                    id
                }
            };
            all[id].share.get_or_insert_default()[kind] = Some(address);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    /// An agent's links for a name, after each of these answers for it.
    fn links(seed: u64, answers: &[&[&str]]) -> Vec<BTreeSet<String>> {
        // The first lookup must have ended, or it would replace the answers.
        let endpoint = Endpoint::new(&format!("127.{seed}:7403")).unwrap();
        endpoint.addresses().unwrap();
        let mut all =
            Slab::from_iter([(0, UpstreamAddress::whole(UpstreamRole::Gateway, endpoint.clone()))]);
        let mut name = GatewayName::of(0, &mut all[0], seed).unwrap();
        for answer in answers {
            endpoint.learn(
                answer
                    .iter()
                    .map(|ip| (ip.parse::<std::net::IpAddr>().unwrap(), 0).into())
                    .collect(),
            );
            name.deal(&mut all, &mut Vec::new(), name.review_at);
        }
        let ips = |(_, link): (_, &UpstreamAddress)| {
            link.share.iter().flatten().flatten().map(|it| it.ip().to_string()).collect()
        };
        all.iter().map(ips).collect()
    }

    #[test]
    fn a_fleet_prefers_each_address_of_a_name_about_equally() {
        let ips = ["127.0.0.1", "127.0.0.2", "127.0.0.3"];
        let fleet = Vec::from_iter((0..300).map(|seed| links(seed, &[&ips])));
        assert!(fleet.iter().all(|links| links.len() == 3));
        for ip in ips {
            let first_choices = fleet.iter().filter(|links| links[0].contains(ip)).count();
            assert!((70..130).contains(&first_choices), "{first_choices} prefer {ip}");
        }
    }

    #[test]
    fn a_link_keeps_its_address_or_takes_a_new_one_and_has_one_of_each_kind() {
        let old = ["127.0.0.1", "127.0.0.2", "::1"];
        let before = links(1000, &[&old]);
        let after = links(1000, &[&old, &["::1", "127.0.0.3", "127.0.0.1"]]);
        assert_eq!(Vec::from_iter(before.iter().map(BTreeSet::len)), [2, 1]);
        assert_eq!(format!("{after:?}"), format!("{before:?}").replace("127.0.0.2", "127.0.0.3"));
    }
}
