use crate::output::OutputMode;
use crate::table::{or_dash, table};
use anyhow::Result;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::time::Duration;
use tallyguard_daemon::logging::say;
use tallyguard_ops::files::config::ByteSize;
use tallyguard_ops::stores::counting::{self, CopyCount, CountedHead, CountedStore, OldReceipts};
use tallyguard_ops::stores::hosts::StoreHosts;
use tallyguard_ops::stores::plan::StorePlan;
use tallyguard_ops::stores::survey::{StoreSurvey, SurveyDepth};
use tallyguard_ops::{MeshDir, unavailable};
use tallyguard_protocol::group::COPIES;

/// Count the stores that hold a volume's latest acked state.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Args {
    /// The volume's name.
    name: Option<String>,
    /// List every launched volume that has copies in fewer than this many zones.
    ///
    /// From 3 up, it also lists those that must be launched again, since a store has lost its files.
    #[arg(long, value_name = "N")]
    fewer_than: Option<usize>,
}

pub fn run(mesh: &MeshDir, args: Args, timeout: Duration, output: OutputMode) -> Result<()> {
    let (hosts, plan) = (StoreHosts::of(mesh)?, &StorePlan::read(&mesh.path)?);
    let survey = StoreSurvey { mesh, plan, timeout };
    if let Some(name) = &args.name {
        let volume = counting::registered_with_copies(mesh, name)?;
        let count = survey.volumes(vec![volume])?.remove(0);
        if let CountedHead::Unread(why) = &count.head {
            return Err(unavailable!("{why}"));
        }
        let count = count.unless_problem()?;
        return Ok(output.print(&report(&count, &hosts), describe(&count, &hosts))?);
    }
    let mut counts = survey.groups(|_| SurveyDepth::Copies)?;
    counts.retain(CopyCount::needs_copies);
    warn_of_untold_losses(&counts, &hosts);
    let (live, least) = (counts.len(), args.fewer_than.unwrap_or_default());
    counts.retain(|count| count.zones() < least || least >= COPIES && !count.is_healed());
    let row = |count: &CopyCount| {
        let holders = Vec::from_iter(count.holders().map(|store| hosts.name_of(store.machine)));
        let note = count.problem().or_else(|| advice(count, &hosts)).unwrap_or_default();
        [count.volume.name.clone(), count.zones().to_string(), holders.join(" "), note]
    };
    let mut text = format!("{} of {live} volumes have fewer than {least} copies", counts.len());
    if !counts.is_empty() {
        text = format!(
            "{text}\n{}",
            table(["VOLUME", "ZONES", "HELD BY", "NOTE"], counts.iter().map(row))
        );
    }
    let volumes = Vec::from_iter(counts.iter().map(|count| report(count, &hosts)));
    Ok(output.print(&json!({"counted": live, "volumes": volumes}), text)?)
}

fn warn_of_untold_losses(counts: &[CopyCount], hosts: &StoreHosts) {
    let untold =
        counts.iter().flat_map(|it| &it.stores).filter(|it| it.receipts == OldReceipts::Untold);
    let untold = BTreeSet::from_iter(untold.map(|it| it.machine));
    if !untold.is_empty() {
        let names = Vec::from_iter(untold.into_iter().map(|it| hosts.name_of(it)));
        say(format_args!(
            "note: this assumes that no disk was lost on {}, whose stores are down or of release 0.7",
            names.join(" ")
        ));
    }
}

/// What the operator must do, since no store can.
fn advice(count: &CopyCount, hosts: &StoreHosts) -> Option<String> {
    let names = Vec::from_iter(count.forgetful().map(|store| hosts.name_of(store.machine)));
    (!names.is_empty()).then(|| {
        format!(
            "launch it again: a write may yet be acked on files that {} may have lost",
            names.join(" and ")
        )
    })
}

fn state_of(count: &CopyCount) -> &'static str {
    match count.head {
        CountedHead::Live { .. } => "live",
        CountedHead::Destroyed => "destroyed",
        CountedHead::Unknown if !count.is_frozen() => "unknown",
        CountedHead::Unknown | CountedHead::LostWithCell => "lost",
        CountedHead::Unread(_) => "unread",
    }
}

fn report(count: &CopyCount, hosts: &StoreHosts) -> Value {
    let store = |store: &CountedStore| {
        json!({
            "machine": hosts.name_of(store.machine),
            "holds": store.lacks.is_none(),
            "why": store.lacks.as_ref().map(ToString::to_string),
            "has_lost_receipts": store.receipts == OldReceipts::Usable,
            "bytes": store.status.as_ref().map(|status| status.bytes),
        })
    };
    json!({
        "volume": count.volume.name,
        "state": state_of(count),
        "copies": count.holders().count(),
        "zones": count.zones(),
        "healed": count.is_healed(),
        "epoch": count.record().map(|it| it.epoch),
        "problem": count.problem(),
        "group": count.group,
        "signed_group": count.volume.copies.group,
        "space": count.volume.copies.space,
        "serving": count.owner().map(|machine| hosts.name_of(machine)),
        "stores": Vec::from_iter(count.stores.iter().filter(|_| count.record().is_some() || count.is_frozen()).map(store)),
    })
}

fn describe(count: &CopyCount, hosts: &StoreHosts) -> String {
    let name = &count.volume.name;
    let without_a_table = match count.head {
        CountedHead::Live { .. } if count.needs_copies() => None,
        CountedHead::Live { .. } => Some("has not been launched, so it has no copies yet".into()),
        CountedHead::LostWithCell => Some("was lost with a cell that has been given up".into()),
        _ if count.is_frozen() => Some(
            "is unknown in its cell, but its stores have acked writes: a recovery has lost its record".into(),
        ),
        _ => Some(format!("is {} in its cell, so it has no copies", state_of(count))),
    };
    if let Some(words) = without_a_table {
        return format!("volume {name:?} {words}");
    }
    let row = |store: &CountedStore| {
        let serves = (count.owner() == Some(store.machine)).then_some("its program runs here");
        let lacks = store.lacks.as_ref().map(ToString::to_string);
        [
            hosts.name_of(store.machine),
            if store.lacks.is_none() { "yes" } else { "no" }.into(),
            or_dash(store.status.as_ref().map(|status| ByteSize(status.bytes))),
            Vec::from_iter(lacks.as_deref().into_iter().chain(serves)).join("; "),
        ]
    };
    let (group, signed) = (count.group, count.volume.copies.group);
    let lag = (group < signed).then(|| {
        format!(
            "\nit is still in group {group}; launch the manifest that was signed for group {signed}"
        )
    });
    format!(
        "volume {name:?} has {} copies in {} zones, and a space of {}\n{}{}{}",
        count.holders().count(),
        count.zones(),
        ByteSize(count.volume.copies.space),
        table(["MACHINE", "HOLDS", "SIZE", "NOTE"], count.stores.iter().map(row)),
        lag.unwrap_or_default(),
        advice(count, hosts).map(|it| format!("\nit has not healed, so {it}")).unwrap_or_default()
    )
}
