use crate::output::OutputMode;
use crate::table::{or_dash, table};
use anyhow::Result;
use serde_json::{Value, json};
use std::time::Duration;
use tallyguard_ops::MeshDir;
use tallyguard_ops::files::config::ByteSize;
use tallyguard_ops::records::exported::check_is_whole;
use tallyguard_ops::records::register::Register;
use tallyguard_ops::stores::counting::{self, CopyCount, CountedStore};
use tallyguard_ops::stores::hosts::StoreHosts;
use tallyguard_protocol::record::VolumeState;

/// Count the stores that hold a volume's latest acked state.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Args {
    /// The volume's name.
    name: Option<String>,
    /// List every live volume that was signed with copies, and now has fewer than this many.
    #[arg(long, value_name = "N")]
    fewer_than: Option<usize>,
}

pub fn run(mesh: &MeshDir, args: Args, timeout: Duration, output: OutputMode) -> Result<()> {
    let hosts = StoreHosts::of(mesh)?;
    if let Some(name) = &args.name {
        let volume = counting::registered_with_copies(mesh, name)?;
        let count = counting::count(mesh, vec![volume], timeout)?.remove(0);
        return Ok(output.print(&report(&count, &hosts), describe(&count, &hosts))?);
    }
    check_is_whole(&mesh.path)?;
    let mut counts = counting::count(mesh, Register::read(&mesh.path)?.with_copies()?, timeout)?;
    counts.retain(|count| count.is_live() || count.is_lost());
    let (live, least) = (counts.len(), args.fewer_than.unwrap_or_default());
    counts.retain(|count| count.holders().count() < least);
    let row = |count: &CopyCount| {
        let holders = Vec::from_iter(count.holders().map(|store| hosts.name_of(store.machine)));
        [count.volume.name.clone(), holders.len().to_string(), holders.join(" ")]
    };
    let mut text = format!("{} of {live} volumes have fewer than {least} copies", counts.len());
    if !counts.is_empty() {
        text =
            format!("{text}\n{}", table(["VOLUME", "COPIES", "HELD BY"], counts.iter().map(row)));
    }
    let volumes = Vec::from_iter(counts.iter().map(|count| report(count, &hosts)));
    Ok(output.print(&json!({"counted": live, "volumes": volumes}), text)?)
}

fn state_of(count: &CopyCount) -> &'static str {
    match count.state {
        VolumeState::Live(_) => "live",
        VolumeState::Destroyed => "destroyed",
        _ if count.is_lost() => "lost",
        VolumeState::Unknown | VolumeState::Moved { .. } => "unknown",
    }
}

fn report(count: &CopyCount, hosts: &StoreHosts) -> Value {
    let store = |store: &CountedStore| {
        json!({
            "machine": hosts.name_of(store.machine),
            "holds": store.lacks.is_none(),
            "why": store.lacks,
            "bytes": store.status.as_ref().map(|status| status.bytes),
        })
    };
    json!({
        "volume": count.volume.name,
        "state": state_of(count),
        "copies": count.holders().count(),
        "zones": count.zones_without(&[]),
        "group": count.group,
        "signed_group": count.volume.copies.group,
        "space": count.volume.copies.space,
        "serving": count.owner().map(|machine| hosts.name_of(machine)),
        "stores": Vec::from_iter(count.stores.iter().filter(|_| count.is_live() || count.is_lost()).map(store)),
    })
}

fn describe(count: &CopyCount, hosts: &StoreHosts) -> String {
    let name = &count.volume.name;
    if count.is_lost() {
        return format!(
            "volume {name:?} is unknown in its cell, but its stores have acked writes: a recovery has lost its record"
        );
    } else if !count.is_live() {
        return format!("volume {name:?} is {} in its cell, so it has no copies", state_of(count));
    }
    let row = |store: &CountedStore| {
        let serves = (count.owner() == Some(store.machine)).then_some("its program runs here");
        [
            hosts.name_of(store.machine),
            if store.lacks.is_none() { "yes" } else { "no" }.into(),
            or_dash(store.status.as_ref().map(|status| ByteSize(status.bytes))),
            Vec::from_iter(store.lacks.as_deref().into_iter().chain(serves)).join("; "),
        ]
    };
    let (group, signed) = (count.group, count.volume.copies.group);
    let lag = (group != signed).then(|| {
        format!(
            "\nit is still in group {group}; launch the manifest that was signed for group {signed}"
        )
    });
    format!(
        "volume {name:?} has {} copies in {} zones, and a space of {}\n{}{}",
        count.holders().count(),
        count.zones_without(&[]),
        ByteSize(count.volume.copies.space),
        table(["MACHINE", "HOLDS", "SIZE", "NOTE"], count.stores.iter().map(row)),
        lag.unwrap_or_default()
    )
}
