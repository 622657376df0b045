//! What a host tells its store, from its copy of the mesh directory.

use super::hosts::StoreHosts;
use super::plan::StorePlan;
use crate::MeshDir;
use crate::cell::Cell;
use crate::records::floor_records;
use anyhow::Result;
use std::collections::BTreeMap;
use tallyguard_protocol::group::{COPIES, StoreGroup};
use tallyguard_protocol::ids::{Hash, PublicKey};
use tallyguard_protocol::store_settings::HostBriefing;

pub fn briefing_for(mesh: &MeshDir, machine: PublicKey, signer_floor: u32) -> Result<HostBriefing> {
    let founded = mesh.cells().into_iter().filter(Cell::is_founded);
    let cells = founded.map(|cell| Ok(cell.charter()?.reference())).collect::<Result<_>>()?;
    // No head names an earlier group than the last but one, since a group changes only once all have left that.
    let plan = StorePlan::read(&mesh.path)?;
    let lines =
        plan.current().map(|it| Vec::from_iter([it].into_iter().chain(plan.predecessor(it))));
    let own = lines.filter(|line| line.iter().any(|group| group.zone_of(machine).is_some()));
    let groups = own.flatten().map(StoreGroup::hash).collect();
    Ok(HostBriefing {
        stores: StoreHosts::with_keys_in(mesh).addresses(),
        cells,
        groups,
        changed_zones: changed_zones(&plan, machine),
        signer_floor,
        revoked: floor_records::all_on_file(&mesh.path)?.revoked,
    })
}

/// A recovery can put a head back to any earlier group, so this has all that the machine was in.
fn changed_zones(plan: &StorePlan, machine: PublicKey) -> BTreeMap<Hash, [bool; COPIES]> {
    let replaced = plan.current().flat_map(|current| plan.line(current).skip(1));
    let own = replaced.filter(|group| group.zone_of(machine).is_some());
    own.map(|group| (group.hash(), plan.zones_changed_since(group))).collect()
}
