//! Whether a mesh directory's config and documents fit together. It asks no node.

use crate::cell::Cell;
use crate::files::config::Name;
use crate::files::document::{Document, exists};
use crate::files::image::ImageSource;
use crate::manifests::measure;
use crate::manifests::node_image::{check_image, signed_image};
use crate::records::receipts::Receipts;
use crate::records::register::Register;
use crate::stores::hosts::StoreHosts;
use crate::stores::plan::{StorePlan, store_manifest_path};
use crate::succession::founding::enrolled_seat;
use crate::volumes::redirects::Redirects;
use crate::{MeshDir, invalid, margin_advice};
use anyhow::Result;
use std::path::PathBuf;
use tallyguard_protocol::cell::{Seat, VOTER_COUNTS, check_seats};
use tallyguard_protocol::group::StoreGroup;
use tallyguard_protocol::manifest::{Role, SignedManifest};
use tallyguard_protocol::zone_margin::{LiveSeat, ZoneLayout};

/// What `tallyguard node` would launch here.
pub struct NodeFiles {
    pub machine: Option<Name>,
    /// As in a `dev` mesh, whose machines are all this one.
    pub runs_every_seat: bool,
    pub image: ImageSource,
    /// In place of the one in the cell's directory.
    pub manifest: Option<PathBuf>,
    /// The operator has named the image or the manifest, and so relies on their being checked.
    pub must_be_checked: bool,
}

/// A summary of each cell, or else every problem found.
pub fn check(mesh: &MeshDir, node: &NodeFiles) -> Result<Vec<String>> {
    let mut findings: Vec<Result<String>> = Vec::new();
    if mesh.config.cells.is_empty() {
        findings.push(Err(invalid!("the config has no [[cell]]")));
    }
    findings.extend(mesh.config.undialable().iter().map(|problem| Err(invalid!("{problem}"))));
    let mut is_checked = false;
    for cell in mesh.cells() {
        findings.push(check_cell(mesh, &cell).and_then(|line| {
            is_checked |= check_node(mesh, &cell, node)?;
            Ok(line)
        }));
    }
    if node.must_be_checked && !is_checked && findings.iter().all(Result::is_ok) {
        findings.push(Err(invalid!(
            "the node's image and manifest were NOT checked: that needs a manifest of one of these \
             cells, and with --machine, a seat in a founded one"
        )));
    }
    if !mesh.config.hosts.is_empty() {
        findings.push(check_stores(mesh, node));
    }
    let machine = node.machine.as_ref().and_then(|name| mesh.machine(name).err());
    findings.extend(machine.into_iter().chain(Register::check(&mesh.path).err()).map(Err));

    let problems = findings.iter().filter_map(|finding| finding.as_ref().err());
    let problems: Vec<String> = problems.map(|problem| format!("{problem:#}")).collect();
    if !problems.is_empty() {
        return Err(invalid!("{}", problems.join("\n")));
    }
    findings.into_iter().collect()
}

/// On a host, it also checks that the store could be launched.
fn check_stores(mesh: &MeshDir, NodeFiles { machine, image, .. }: &NodeFiles) -> Result<String> {
    let (hosts, plan) = (StoreHosts::of(mesh)?, StorePlan::read(&mesh.path)?);
    if let ImageSource::InstalledWith(tallyguard) = image
        && hosts.0.iter().any(|host| Some(&host.machine) == machine.as_ref())
    {
        let path = mesh.choose_path(None, &mesh.config.store.manifest);
        let path = path.unwrap_or_else(|| store_manifest_path(&mesh.path));
        let signed = SignedManifest::load(&path)?;
        let manifest = signed.verify(&mesh.authority).map_err(|why| invalid!("{path:?}: {why}"))?;
        if manifest.role != Role::Store || manifest.image != measure(tallyguard)? {
            return Err(invalid!("{path:?} does not let {tallyguard:?} run as a store"));
        }
    }
    let lacks_a_host =
        |it: &&StoreGroup| it.machines().any(|(_, key)| hosts.with_key(key).is_none());
    let warnings = String::from_iter(plan.current().filter(lacks_a_host).map(|group| {
        format!(
            "\n  warning: the config does not list every host of group {}; list it, or run \
             `tallyguard stores plan` if it is gone",
            group.number
        )
    }));
    Ok(format!(
        "{} hosts have stores; the plan has {} groups{warnings}",
        hosts.0.len(),
        plan.current().count()
    ))
}

fn check_cell(mesh: &MeshDir, cell: &Cell) -> Result<String> {
    let seats = cell.seats.iter().map(|seat| enrolled_seat(mesh, seat));
    let seats = seats.collect::<Result<Vec<_>>>()?;
    check_seats(&seats.iter().collect::<Vec<_>>(), VOTER_COUNTS[0])
        .map_err(|error| invalid!("cell {}: {error}", cell.name))?;
    let stage = if cell.is_founded() {
        format!("founded as {:.16}", cell.charter()?.id())
    } else if exists(&cell.rules_path())? {
        format!("defined with lineage {:.16}, and not yet founded", cell.rules()?.lineage())
    } else {
        "not yet defined".into()
    };
    check_signed_files(cell)?;
    let summary = format!("cell {} has {} seats; it is {stage}", cell.name, seats.len());
    Ok([summary].into_iter().chain(margin(cell, &seats)?).collect::<Vec<_>>().join("\n  "))
}

/// Verifies the cell's node manifest, last receipt and saved redirects, if it has them.
pub(crate) fn check_signed_files(cell: &Cell) -> Result<()> {
    if exists(&cell.node_manifest_path())? {
        signed_image(cell, &cell.node_manifest_path())?;
    }
    Receipts::of(cell).last_order()?;
    Redirects::load_if_there(cell).map(drop)
}

/// Only the cell knows who votes today, so this goes by its definition, or else by the most voters
/// that the seats allow.
fn margin(cell: &Cell, seats: &[Seat]) -> Result<Vec<String>> {
    let fits = |&voters: &u8| check_seats(&Vec::from_iter(seats), voters).is_ok();
    let defined = exists(&cell.rules_path())?.then(|| cell.rules()).transpose()?;
    let most = VOTER_COUNTS.into_iter().rev().find(fits);
    let Some(voters) = defined.map(|rules| rules.voters).filter(fits).or(most) else {
        return Ok(Vec::new());
    };
    let mut layout = ZoneLayout { seats: Vec::new(), voters };
    for Seat { id, zone, .. } in seats {
        let voting = || layout.seats.iter().filter(|it| it.votes);
        let votes = voting().count() < voters.into()
            && voting().filter(|it| it.zone == zone).count() < (voters / 2).into();
        layout.seats.push(LiveSeat { id: *id, zone, votes });
    }
    let mut lines = margin_advice::lines(&layout);
    lines[0].insert_str(0, &format!("with {voters} voters, "));
    Ok(lines)
}

/// Checks the node's manifest against its binary, unless this machine is known to run no such node.
/// Returns whether it did.
fn check_node(mesh: &MeshDir, cell: &Cell, node: &NodeFiles) -> Result<bool> {
    let manifest = node.manifest.clone().unwrap_or_else(|| cell.node_manifest_path());
    let runs_a_node = match &node.machine {
        Some(machine) if !node.runs_every_seat => {
            cell.is_founded() && cell.seats.iter().any(|seat| seat.machine == *machine)
        }
        // Of several cells, one manifest can be for only one.
        _ if mesh.config.cells.len() > 1 => signed_image(cell, &manifest).is_ok(),
        _ => exists(&manifest)?,
    };
    if !runs_a_node {
        return Ok(false);
    }
    check_image(cell, &manifest, &node.image, &mut Default::default()).map(|()| true)
}
