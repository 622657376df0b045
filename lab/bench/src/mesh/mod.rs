//! The mesh that the benchmark starts for itself, and whose hosts it plays.

mod faults;
mod gateways;
mod link_faults;
mod span;
mod usage;
mod victims;
mod zones;

pub use gateways::become_gateway;
pub use span::Span;
pub use zones::start_proxy;

use crate::machine::Cores;
use crate::site::Site;
use crate::workload::{Fault, FaultKind, Mesh, Peers, Workload};
use anyhow::Result;
use gateways::Gateway;
use link_faults::RELAYS;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;
use tallyguard_adversary::mesh::{HostileMesh, Wiring};
use tallyguard_adversary::net::Switchboard;
use tallyguard_adversary::test_node;
use tallyguard_dev::{CellPlan, LocalOptions, Reserved};
use tallyguard_ops::files::image::NodeImage;
use tallyguard_relay::Upstreams;
use usage::Usage;
use zones::{Destination, Zones};

pub struct OwnMesh {
    pub hostile: HostileMesh,
    /// The workload's number for each node, in the order of [`HostileMesh`].
    numbers: Vec<usize>,
    /// How many faults hold each node.
    holds: Mutex<Vec<usize>>,
    /// The cells that are being recovered. No other fault ends or starts their nodes.
    recovering: Mutex<BTreeSet<usize>>,
    gateways: Vec<Gateway>,
    gateway_holds: Mutex<Vec<usize>>,
    /// The ways to each cell's nodes, and to the gateways.
    to_nodes: Vec<Vec<Destination>>,
    to_gateways: Vec<Destination>,
    /// Between the relays and the nodes, if a fault takes those links.
    client_ports: Switchboard,
    usage: Mutex<Usage>,
    crashed_clones: AtomicU32,
    cores: Cores,
    _ports: Reserved,
}

/// The workload's numbers for each cell's nodes: its voters, then its share of the spares.
fn cells(mesh: &Mesh) -> Vec<Vec<usize>> {
    (0..mesh.cells()).map(|cell| mesh.nodes_of(Some(cell))).collect()
}

/// The image that operators run, unless this run needs the hooks that only a test node has.
fn node_image(workload: &Workload, how: &crate::Options) -> NodeImage {
    let needs_hooks = |fault: &Fault| {
        matches!(fault.kind, FaultKind::NodeSlowDisk { .. } | FaultKind::NodePanic { .. })
    };
    if how.trace_syncs {
        test_node::traced_image(&how.image)
    } else if workload.faults.iter().any(needs_hooks) {
        test_node::image(&how.image)
    } else {
        NodeImage::installed_with(&how.image)
    }
}

impl OwnMesh {
    /// Moves this thread to `cores`, which the mesh's processes inherit. The proxies stand for the
    /// network, so they run on `other_cores` and take nothing from the mesh.
    pub fn found(
        workload: &Workload,
        how: &crate::Options,
        dir: &Path,
        cores: Cores,
        other_cores: &Cores,
    ) -> Result<Self> {
        cores.enter()?;
        let cells = cells(&workload.mesh);
        // A cell refuses seats that a zone's loss would leave without a majority.
        let label = |&node: &usize| match workload.mesh.zones {
            3.. => format!("zone-{}", workload.zone_of(node)),
            _ => format!("zone-{}-node-{node}", workload.zone_of(node)),
        };
        let plan = |nodes: &Vec<usize>| CellPlan {
            voters: workload.mesh.replicas as u8,
            zones: nodes.iter().map(label).collect(),
        };
        let options = LocalOptions {
            cells: cells.iter().map(plan).collect(),
            node: node_image(workload, how),
            ..LocalOptions::new(dir, &how.image)
        };
        let NodeImage { path, args: [_, entry] } = &options.node;
        tracing::info!(image = %path.display(), entry, "launching the nodes");
        let numbers = cells.concat();
        let hostile = HostileMesh::found(options, wiring(workload, &numbers, other_cores.clone()))?;

        let mut ports = Reserved::new(0)?;
        let zones = Zones { workload, image: &how.image, dir, cores: other_cores };
        let mut to_nodes: Vec<Vec<_>> = cells.iter().map(|_| Vec::new()).collect();
        let client_ports = pinned(Switchboard::new(|_, _| Duration::ZERO), other_cores.clone());
        for (index, (node, &number)) in hostile.nodes().iter().zip(&numbers).enumerate() {
            let mut address = node.addresses.client;
            if workload.harms_links_to_relays() {
                address = client_ports.reroute(RELAYS, index, address)?;
            }
            to_nodes[node.cell].push(zones.place(number, address, &mut ports)?);
        }
        let (mut gateways, mut to_gateways) = (Vec::new(), Vec::new());
        for number in 0..how.gateways(workload) {
            let cells = to_nodes.iter().map(|nodes| seen_from(workload.zone_of(number), nodes));
            let gateway = Gateway::new(cells.collect(), &how.image, dir, &mut ports)?;
            to_gateways.push(zones.place(number, gateway.address, &mut ports)?);
            gateways.push(gateway);
        }
        Ok(Self {
            hostile,
            holds: Mutex::new(vec![0; numbers.len()]),
            numbers,
            recovering: Mutex::default(),
            gateway_holds: Mutex::new(vec![0; gateways.len()]),
            gateways,
            to_nodes,
            to_gateways,
            client_ports,
            usage: Mutex::default(),
            crashed_clones: AtomicU32::new(0),
            cores,
            _ports: ports,
        })
    }

    /// Every agent is told of every gateway, or of every node, and must find the near ones itself.
    pub fn site(&self, workload: &Workload) -> Result<Site> {
        let keys = self.hostile.keys();
        let mut site =
            Site::new(self.hostile.dir(), keys.signer.clone(), keys.platform_root.clone())?;
        let upstreams = |zone| {
            site.roots = keys.roots.clone();
            let direct = self.to_nodes.iter().filter(|_| self.gateways.is_empty());
            let cells: Vec<_> = direct.map(|nodes| seen_from(zone, nodes)).collect();
            Upstreams::new(&cells, &seen_from(zone, &self.to_gateways))
        };
        site.upstreams = (0..workload.mesh.zones).map(upstreams).collect::<Result<_, _>>()?;
        site.gateways = self.gateways.iter().map(|gateway| gateway.address.to_string()).collect();
        Ok(site)
    }

    /// The crashes of every process but the seats' own nodes.
    pub fn other_crashes(&self) -> u32 {
        let gateways: u32 = self.gateways.iter().map(Gateway::crashes).sum();
        gateways + self.hostile.ended_daemons() + self.crashed_clones.load(Relaxed)
    }

    /// How many requests the gateways have hedged so far.
    pub fn hedges(&self) -> u64 {
        self.gateways.iter().map(Gateway::hedges).sum()
    }
}

fn seen_from(zone: usize, destinations: &[Destination]) -> Vec<String> {
    destinations.iter().map(|destination| destination.seen_from(zone)).collect()
}

/// Nodes talk through proxies only if the workload needs that.
fn wiring(workload: &Workload, numbers: &[usize], cores: Cores) -> Wiring {
    let harms_links = |fault: &Fault| match fault.kind {
        FaultKind::NodeIsolate { .. } => true,
        FaultKind::LinkFault(link) => link.peers != Peers::Relays,
        _ => false,
    };
    if !workload.faults.iter().any(harms_links) && workload.zone_rtt().is_zero() {
        return Wiring::Direct;
    }
    let zones = numbers.iter().map(|&node| workload.zone_of(node)).collect();
    Wiring::Proxied(pinned(Switchboard::between_zones(zones, workload.zone_rtt()), cores))
}

fn pinned(switchboard: Switchboard, cores: Cores) -> Switchboard {
    switchboard.preparing_threads(move || cores.enter().expect("this process may use these cores"))
}

impl Workload {
    pub(crate) fn harms_links_to_relays(&self) -> bool {
        let mut kinds = self.faults.iter().map(|fault| fault.kind);
        kinds.any(|kind| matches!(kind, FaultKind::LinkFault(link) if link.peers == Peers::Relays))
    }

    pub(crate) fn zone_rtt(&self) -> Duration {
        if self.mesh.zones > 1 { self.mesh.zone_rtt_ms.0 } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_that_are_left_over_are_spares_of_each_cell_in_turn() {
        let (zone_rtt_ms, dormant_volumes) = Default::default();
        let mesh = Mesh { nodes: 13, replicas: 5, zones: 3, zone_rtt_ms, dormant_volumes };
        assert_eq!(cells(&mesh), [vec![0, 1, 2, 3, 4, 10, 12], vec![5, 6, 7, 8, 9, 11]]);
    }
}
