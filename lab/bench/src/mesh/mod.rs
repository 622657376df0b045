//! The mesh that the benchmark starts for itself, and whose hosts it plays.

mod faults;
mod usage;

use crate::cores::Cores;
use crate::site::{self, Site};
use crate::workload::{FaultKind, Mesh, Workload};
use anyhow::Result;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tallyguard_adversary::mesh::{HostileMesh, Wiring};
use tallyguard_ops::local::{CellPlan, Options};
use usage::Usage;

pub struct OwnMesh {
    pub hostile: HostileMesh,
    /// The workload's number for each node, in the order of [`HostileMesh`].
    numbers: Vec<usize>,
    /// How many faults hold each node.
    holds: Mutex<Vec<usize>>,
    usage: Mutex<Usage>,
    cores: Cores,
}

/// The workload's numbers for each cell's nodes: its voters, then its share of the spares.
fn cells(mesh: &Mesh) -> Vec<Vec<usize>> {
    let voters = |cell| cell * mesh.replicas..(cell + 1) * mesh.replicas;
    let spares = |cell| (mesh.cells() * mesh.replicas + cell..mesh.nodes).step_by(mesh.cells());
    (0..mesh.cells()).map(|cell| voters(cell).chain(spares(cell)).collect()).collect()
}

impl OwnMesh {
    /// Moves this thread to `cores`, which the mesh's processes inherit.
    pub fn found(
        workload: &Workload,
        how: &crate::Options,
        dir: &Path,
        cores: Cores,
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
        let options = Options {
            cells: cells.iter().map(plan).collect(),
            gateways: how.gateways(workload),
            trace_syncs: how.trace_syncs,
            ..Options::new(dir, &how.image)
        };
        let numbers = cells.concat();
        let zone_rtt = workload.zone_rtt();
        let cuts =
            workload.faults.iter().any(|it| matches!(it.kind, FaultKind::NodeIsolate { .. }));
        let wiring = if cuts || !zone_rtt.is_zero() {
            let zones = numbers.iter().map(|&node| workload.zone_of(node).to_string()).collect();
            Wiring::Proxied { zone_rtt, zones }
        } else {
            Wiring::Direct
        };
        Ok(Self {
            hostile: HostileMesh::found(options, wiring)?,
            holds: Mutex::new(vec![0; numbers.len()]),
            usage: Mutex::default(),
            numbers,
            cores,
        })
    }

    pub fn site(&self) -> Result<Site> {
        let keys = self.hostile.keys();
        Site::new(self.hostile.dir(), keys.signer.clone(), keys.platform_root.clone())
    }

    /// Tells the fleet which zone each cell's requests go to.
    pub fn find_leaders(&self, workload: &Workload, site: &Site) {
        for (cell, numbers) in site.cells.iter().zip(cells(&workload.mesh)) {
            if let Some(seat) = site::leader_among(&site::statuses(&cell.nodes)) {
                cell.leader_zone.store(workload.zone_of(numbers[seat]), Relaxed);
            }
        }
    }
}

impl Workload {
    pub(crate) fn zone_rtt(&self) -> Duration {
        if self.mesh.zones > 1 { self.mesh.zone_rtt_ms.0 } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_that_are_left_over_are_spares_of_each_cell_in_turn() {
        let mesh = Mesh { nodes: 13, replicas: 5, zones: 3, zone_rtt_ms: Default::default() };
        assert_eq!(cells(&mesh), [vec![0, 1, 2, 3, 4, 10, 12], vec![5, 6, 7, 8, 9, 11]]);
    }
}
