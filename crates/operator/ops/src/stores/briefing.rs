//! What a host tells its store, from its copy of the mesh directory.

use super::hosts::StoreHosts;
use super::names::StoreNames;
use super::plan::StorePlan;
use crate::MeshDir;
use crate::cell::Cell;
use crate::records::floor_records;
use crate::volumes::redirects;
use anyhow::Result;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::Path;
use tallyguard_protocol::group::COPIES;
use tallyguard_protocol::ids::{Hash, PublicKey};
use tallyguard_protocol::store_settings::HostBriefing;

/// It has `names` follow the hosts that the store may have to dial, and waits for none of them.
pub fn briefing_for(
    mesh: &MeshDir,
    (machine, data_dir): (PublicKey, &Path),
    signer_floor: u32,
    names: &mut StoreNames,
) -> Result<HostBriefing> {
    let founded = mesh.cells().into_iter().filter(Cell::is_founded);
    let charters = founded.map(|cell| cell.charter()).collect::<Result<Vec<_>>>()?;
    let plan = StorePlan::read(&mesh.path)?;
    // A store that was dropped long ago may still have copies, which it gives up only to the latest group.
    let lines = plan.current().map(|it| Vec::from_iter(plan.line(it)));
    let own = Vec::from_iter(lines.filter(|it| it.iter().any(|it| it.zone_of(machine).is_some())));
    // No head names an earlier group than the last but one, since a group changes only once all have left that.
    let groups = own.iter().flat_map(|line| line.iter().take(2)).map(|it| it.hash()).collect();
    let peers =
        BTreeSet::from_iter(own.iter().flatten().flat_map(|it| it.machines()).map(|it| it.1));
    let mut hosts = StoreHosts::with_keys_in(mesh);
    // A numeric address costs nothing, and serves even if this host's plan is out of date.
    hosts.0.retain(|it| peers.contains(&it.key) || it.store.parse::<SocketAddr>().is_ok());
    names.follow(&hosts);
    let mut tombstones = redirects::tombstones(mesh)?;
    tombstones.retain(|volume| data_dir.join(volume.to_string()).exists());
    Ok(HostBriefing {
        stores: names.addresses().clone(),
        cells: charters.iter().map(|it| it.reference()).collect(),
        highest_generation: charters.iter().map(|it| it.generation()).fold(0, u16::max),
        groups,
        changed_zones: changed_zones(&plan, machine),
        signer_floor,
        revoked: floor_records::all_on_file(&mesh.path)?.revoked,
        tombstones,
    })
}

/// A recovery can put a head back to any earlier group, so this has all that the machine was in.
fn changed_zones(plan: &StorePlan, machine: PublicKey) -> BTreeMap<Hash, [bool; COPIES]> {
    let replaced = plan.current().flat_map(|current| plan.line(current).skip(1));
    let own = replaced.filter(|group| group.zone_of(machine).is_some());
    own.map(|group| (group.hash(), plan.zones_changed_since(group))).collect()
}
