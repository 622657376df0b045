//! What a relay is told when it starts.

use crate::address::{LINKS_OF_A_NAME, UpstreamAddress};
use crate::error::{MAX_UPSTREAMS, RelayError};
use crate::relay::{RelayKind, UpstreamRole};
use rand::rngs::SmallRng;
use rand::{SeedableRng, seq::SliceRandom};
use tallyguard_serve::Endpoint;

/// The settings of an agent or a gateway. Every address is `host:port`.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RelaySettings {
    pub kind: RelayKind,
    /// Where programs, or a gateway's agents, connect.
    pub listen: String,
    /// For each cell that the relay reaches directly, the client addresses of all its seats.
    pub cells: Vec<Vec<String>>,
    /// Interchangeable gateways, which lead to every other cell.
    pub gateways: Vec<String>,
    /// Where to serve `/metrics`, `/livez` and `/readyz`.
    pub metrics: Option<String>,
}

/// Checked addresses of nodes and gateways. Each name is looked up now, before it is needed.
#[derive(Debug, Clone)]
pub struct Upstreams {
    nodes: Vec<(UpstreamRole, Endpoint)>,
    gateways: Vec<(UpstreamRole, Endpoint)>,
}

impl Upstreams {
    pub fn new(cells: &[Vec<String>], gateways: &[String]) -> Result<Self, RelayError> {
        match cells.iter().map(Vec::len).sum::<usize>() + gateways.len() {
            _ if cells.iter().any(Vec::is_empty) => return Err(RelayError::EmptyCell),
            0 => return Err(RelayError::NoUpstream),
            count if count > MAX_UPSTREAMS => return Err(RelayError::TooManyUpstreams(count)),
            _ => {}
        }
        let parse = |role, text: &String| match Endpoint::new(text.trim()) {
            Ok(endpoint) => Ok((role, endpoint)),
            Err(_) => Err(RelayError::BadAddress(text.trim().to_owned())),
        };
        let nodes = cells.iter().enumerate().flat_map(|(cell, nodes)| {
            nodes.iter().map(move |text| parse(UpstreamRole::Node { cell }, text))
        });
        let gateways = gateways.iter().map(|text| parse(UpstreamRole::Gateway, text));
        Ok(Self {
            nodes: nodes.collect::<Result<_, _>>()?,
            gateways: gateways.collect::<Result<_, _>>()?,
        })
    }

    /// How many links may be open at once. Few gateways are, however many addresses their names have.
    pub(crate) fn count(&self) -> usize {
        let has_names = self.gateways.iter().any(|(_, endpoint)| endpoint.is_named());
        self.nodes.len() + self.gateways.len() + LINKS_OF_A_NAME * usize::from(has_names)
    }

    /// One relay's order of preference. Shuffling spreads a fleet over the gateways, and the
    /// agents of a failed gateway over all the others.
    pub(crate) fn ranked(&self, seed: u64) -> (Vec<UpstreamRole>, Vec<UpstreamAddress>) {
        let mut gateways = self.gateways.clone();
        gateways.shuffle(&mut SmallRng::seed_from_u64(seed));
        let all = self.nodes.iter().cloned().chain(gateways);
        all.map(|(role, endpoint)| (role, UpstreamAddress::whole(endpoint))).unzip()
    }
}
