//! What a relay is told.

use crate::address::LINKS_OF_A_NAME;
use crate::error::{MAX_UPSTREAMS, RelayError};
use crate::relay::RelayKind;
use std::collections::BTreeMap;
use tallyguard_daemon::Endpoint;
use tallyguard_protocol::ids::Route;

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
    /// What the metrics call each cell. One that is not here goes by its route.
    pub cell_names: BTreeMap<Route, String>,
}

/// Checked addresses of nodes and gateways. Each name is looked up now, before it is needed.
#[derive(Debug, Clone)]
pub struct Upstreams {
    pub(crate) cells: Vec<Vec<Endpoint>>,
    pub(crate) gateways: Vec<Endpoint>,
}

impl Upstreams {
    pub fn new(cells: &[Vec<String>], gateways: &[String]) -> Result<Self, RelayError> {
        match cells.iter().map(Vec::len).sum::<usize>() + gateways.len() {
            _ if cells.iter().any(Vec::is_empty) => return Err(RelayError::EmptyCell),
            0 => return Err(RelayError::NoUpstream),
            count if count > MAX_UPSTREAMS => return Err(RelayError::TooManyUpstreams(count)),
            _ => {}
        }
        let parse = |text: &String| {
            Endpoint::new(text.trim()).map_err(|_| RelayError::BadAddress(text.trim().to_owned()))
        };
        let parse_all = |texts: &[String]| texts.iter().map(parse).collect::<Result<Vec<_>, _>>();
        Ok(Self {
            cells: cells.iter().map(|nodes| parse_all(nodes)).collect::<Result<_, _>>()?,
            gateways: parse_all(gateways)?,
        })
    }

    /// How many links may be open at once. Few gateways are, however many addresses their names have.
    pub(crate) fn count(&self) -> usize {
        let has_names = self.gateways.iter().any(Endpoint::is_named);
        let nodes: usize = self.cells.iter().map(Vec::len).sum();
        nodes + self.gateways.len() + LINKS_OF_A_NAME * usize::from(has_names)
    }
}
