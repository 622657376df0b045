use crate::output::OutputMode;
use crate::table::{or_dash, table};
use anyhow::Result;
use serde_json::json;
use tallyguard_ops::MeshDir;
use tallyguard_ops::stores::counting::registered_with_copies;
use tallyguard_ops::stores::hosts::StoreHosts;
use tallyguard_ops::stores::plan::StorePlan;

/// Show the three hosts that keep a volume's copies, and their spares. It asks no machine.
#[derive(clap::Args)]
pub struct Args {
    /// The volume's name.
    name: String,
}

pub fn run(mesh: &MeshDir, Args { name }: Args, output: OutputMode) -> Result<()> {
    let (volume, plan) = (registered_with_copies(mesh, &name)?, StorePlan::read(&mesh.path)?);
    let (group, hosts) = (plan.group(volume.copies.group)?, StoreHosts::of(mesh)?);
    let zones = group.zones.each_ref().map(|zone| zone.name.clone());
    let homes = group.homes(volume.id()).map(|machine| hosts.name_of(machine));
    let spares = group.spares(volume.id()).map(|spare| spare.map(|it| hosts.name_of(it)));
    let row = |at: usize| [zones[at].clone(), homes[at].clone(), or_dash(spares[at].as_ref())];
    let report = json!({"volume": name, "group": group.number, "zones": zones, "homes": homes, "spares": spares});
    Ok(output.print(&report, table(["ZONE", "HOME", "SPARE"], (0..zones.len()).map(row)))?)
}
